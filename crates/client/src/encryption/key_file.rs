//! A file of reading keys or of tag keys: one on each line, the latest last.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use super::{EncryptionError, Secret};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SecretKind {
    Reading,
    Tag,
}

impl SecretKind {
    /// Returns the name under which the file is found beside a terminal's key.
    pub fn get_file_name(self) -> &'static str {
        match self {
            Self::Reading => "reading.key",
            Self::Tag => "tag.key",
        }
    }

    /// It starts each line, so that no file is taken for another kind.
    fn get_label(self) -> &'static str {
        match self {
            Self::Reading => "reading-key",
            Self::Tag => "tag-key",
        }
    }

    pub fn read_file(self, path: &Path) -> Result<Vec<Secret>, EncryptionError> {
        self.read_secrets(path)
            .map_err(|cause| EncryptionError::KeyFile { path: path.into(), cause })
    }

    fn read_secrets(self, path: &Path) -> io::Result<Vec<Secret>> {
        let (file, label) = (File::open(path)?, self.get_label());
        let mode = file.metadata()?.permissions().mode() & 0o777;
        if mode & 0o077 != 0 {
            return Err(io::Error::other(format!(
                "it has mode {mode:03o}, expected 600; run `chmod 600` on it"
            )));
        }
        let text = io::read_to_string(file)?;
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
        let parse_line = |(number, line): (usize, &str)| {
            let bytes = line
                .strip_prefix(label)
                .and_then(|digits| hex::FromHex::from_hex(digits.trim()).ok());
            // The message must not quote a secret.
            bytes.map(Secret).ok_or_else(|| {
                io::Error::other(format!(
                    "line {number} is not `{label}` and 64 hexadecimal digits"
                ))
            })
        };
        lines.filter(|(_, line)| !line.is_empty()).map(parse_line).collect()
    }

    /// Adds a new key to the file, which is created if it is missing. A crash loses none of its keys.
    pub fn append_new_secret(self, path: &Path) -> Result<Secret, EncryptionError> {
        let secret = Secret::create_random();
        let replace_file = || {
            let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
            let directory_path = path.parent().ok_or(ErrorKind::IsADirectory)?;
            std::fs::create_dir_all(directory_path)?;
            let directory = File::open(directory_path)?;
            directory.lock()?;
            let secrets = match self.read_secrets(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
                result => result?,
            };
            let mut file = tempfile::NamedTempFile::new_in(directory_path)?;
            for Secret(bytes) in secrets.iter().chain([&secret]) {
                writeln!(file, "{} {}", self.get_label(), hex::encode(bytes))?;
            }
            file.as_file().sync_all()?;
            file.persist(&path)?;
            directory.sync_all()
        };
        replace_file()
            .map(|()| secret)
            .map_err(|cause| EncryptionError::KeyFile { path: path.into(), cause })
    }
}
