//! A JSON file of certified key changes. It is public, and is verified whenever it is read.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use wulan_types::{CertifiedChange, CertifiedCurrency, Digest, KeyHistory, Participants};

/// A file of key changes that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot {action} the key changes in {}: {cause}", path.display())]
pub struct ChangeFileError {
    action: &'static str,
    path: PathBuf,
    pub cause: io::Error,
}

/// The path of a file of key changes. A missing file holds none.
#[derive(Debug, Clone)]
pub struct ChangeFile(pub PathBuf);

impl ChangeFile {
    /// Returns the file that accompanies a genesis: `NAME.changes.json` for `NAME.json`.
    pub fn for_genesis(genesis_path: &Path) -> Self {
        Self(genesis_path.with_extension("changes.json"))
    }

    /// Verifies the file's changes, and adds those that `history` lacks.
    pub fn extend_history(&self, history: &mut KeyHistory) -> Result<(), ChangeFileError> {
        (self.read_changes())
            .and_then(|changes| history.add_changes(&changes).map_err(io::Error::other))
            .map_err(|cause| ChangeFileError { action: "load", path: self.0.clone(), cause })
    }

    /// Replaces the file atomically and durably, unless it has as many changes as `history`.
    pub fn store_history(&self, history: &KeyHistory) -> Result<(), ChangeFileError> {
        let changes = history.get_changes();
        let is_current = self.read_changes().map(|stored| stored.len() >= changes.len());
        let write_changes = || replace_file(&self.0, &serde_json::to_vec_pretty(changes)?);
        is_current
            .and_then(|is_current| if is_current { Ok(()) } else { write_changes() })
            .map_err(|cause| ChangeFileError { action: "store", path: self.0.clone(), cause })
    }

    fn read_changes(&self) -> io::Result<Vec<CertifiedChange>> {
        match fs::read_to_string(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            text => serde_json::from_str(text?.trim_start_matches('\u{feff}')).map_err(|error| {
                io::Error::other(format!("{error}; replace the file with any member's copy"))
            }),
        }
    }

    /// Returns `NAME.currency.json` for `NAME.changes.json`.
    fn get_currency_path(&self) -> PathBuf {
        self.0.with_extension("").with_extension("currency.json")
    }

    /// The file is a cache, so one that cannot be read counts as missing.
    pub(crate) fn load_currency(&self) -> Option<CertifiedCurrency> {
        serde_json::from_slice(&fs::read(self.get_currency_path()).ok()?).ok()
    }

    fn get_participants_path(&self) -> PathBuf {
        self.0.with_extension("").with_extension("participants.json")
    }

    /// The file is a cache too, and has no proof.
    pub(crate) fn load_participants(&self, cluster_id: &Digest) -> Option<Participants> {
        let (owner, participants): (Digest, _) =
            serde_json::from_slice(&fs::read(self.get_participants_path()).ok()?).ok()?;
        (owner == *cluster_id).then_some(participants)
    }

    pub(crate) fn store_participants(
        &self,
        cluster_id: &Digest,
        participants: &Participants,
    ) -> io::Result<()> {
        replace_file(
            &self.get_participants_path(),
            &serde_json::to_vec_pretty(&(cluster_id, participants))?,
        )
    }

    pub(crate) fn store_currency(&self, certified: &CertifiedCurrency) -> io::Result<()> {
        replace_file(&self.get_currency_path(), &serde_json::to_vec_pretty(certified)?)
    }
}

fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(ErrorKind::IsADirectory)?;
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o644))
        .tempfile_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(directory)?.sync_all()
}
