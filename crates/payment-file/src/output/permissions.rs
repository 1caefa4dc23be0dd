//! Creates an output that nobody can read who cannot read its input.

use std::fs::Permissions;
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use tempfile::NamedTempFile;

const PRIVATE_MODE: u32 = 0o600;
/// The kernel's limit for an extended attribute.
const MAX_ACL_BYTES: usize = 64 * 1024;

/// With an access control list, a file's group bits also apply to the users and groups that it names.
fn read_acl(path: &Path) -> Option<Vec<u8>> {
    let mut bytes = vec![0; MAX_ACL_BYTES];
    let length = rustix::fs::getxattr(path, "system.posix_acl_access", &mut bytes[..]).ok()?;
    bytes.truncate(length);
    Some(bytes)
}

/// Creates a temporary file with the group of `input_path`, and the part of its mode that the umask
/// allows. The file is private if that mode would admit other users than it does for the input.
pub fn create_output_file(directory: &Path, input_path: &Path) -> io::Result<NamedTempFile> {
    let create_file = |mode| {
        tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)
    };
    let file = create_file(PRIVATE_MODE)?;
    let Ok(input) = input_path.metadata() else { return Ok(file) };
    // Others could open this file before it has the right group, so it only shows the umask.
    let probe = create_file(PRIVATE_MODE | input.mode() & 0o066)?;
    let (metadata, acl) = (probe.as_file().metadata()?, read_acl(probe.path()));
    let (group_bits, other_bits) = (input.mode() >> 3 & 0o006, input.mode() & 0o006);
    let (input_acl, is_group_privileged) = (read_acl(input_path), group_bits & !other_bits != 0);
    if acl != input_acl && (input_acl.is_some() || is_group_privileged) {
        return Ok(file);
    }
    let mut mode = metadata.mode() & 0o666;
    if metadata.gid() != input.gid() && fchown(&file, None, Some(input.gid())).is_err() {
        // A member of either group may be one of the other users of the other file.
        let common_bits = group_bits & other_bits;
        mode &= PRIVATE_MODE | common_bits << 3 | common_bits;
    }
    // A file system without modes refuses this, and gives every file the same access.
    _ = file.as_file().set_permissions(Permissions::from_mode(mode));
    Ok(file)
}
