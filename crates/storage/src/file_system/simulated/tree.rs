//! The directories and inodes of a simulated disk, and which of their names are durable.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::{Component, Path, PathBuf};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rustix::io::{Errno, Result};

use super::contents::Contents;
use crate::file_system::{Metadata, PAGE_BYTES};

pub(super) type InodeId = u64;

const ROOT_INODE: InodeId = 0;

/// Names that are set or removed in one atomic step.
type NameChange = Vec<(OsString, Option<InodeId>)>;
type Entries = BTreeMap<OsString, InodeId>;

fn apply_change(entries: &mut Entries, change: NameChange) {
    for (name, inode) in change {
        match inode {
            Some(inode) => entries.insert(name, inode),
            None => entries.remove(&name),
        };
    }
}

#[derive(Clone, Default)]
struct Directory {
    entries: Entries,
    durable_entries: Entries,
    unsynced_changes: Vec<NameChange>,
}

#[derive(Clone, Default)]
struct Inode {
    contents: Contents,
    directory: Option<Directory>,
    link_count: u64,
    handle_count: u64,
}

impl Inode {
    fn get_used_bytes(&self) -> u64 {
        let is_referenced = self.link_count + self.handle_count > 0;
        u64::from(is_referenced) * self.contents.get_length().next_multiple_of(PAGE_BYTES) as u64
    }
}

#[derive(Clone)]
pub(super) struct Tree {
    inodes: BTreeMap<InodeId, Inode>,
    next_inode: InodeId,
    used_bytes: u64,
    /// The inodes that have lost their last name since the unreachable ones were freed.
    unlinked_count: usize,
}

impl Default for Tree {
    fn default() -> Self {
        let root =
            Inode { directory: Some(Directory::default()), link_count: 1, ..Inode::default() };
        Self {
            inodes: [(ROOT_INODE, root)].into(),
            next_inode: 1,
            used_bytes: 0,
            unlinked_count: 0,
        }
    }
}

impl Tree {
    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    fn update_inode<T>(&mut self, id: InodeId, update: impl FnOnce(&mut Inode) -> T) -> T {
        let inode = self.inodes.get_mut(&id).expect("a referenced inode is not freed");
        self.used_bytes -= inode.get_used_bytes();
        let result = update(inode);
        self.used_bytes += inode.get_used_bytes();
        result
    }

    pub fn get_contents(&self, id: InodeId) -> &Contents {
        &self.inodes[&id].contents
    }

    pub fn update_contents<T>(
        &mut self,
        id: InodeId,
        update: impl FnOnce(&mut Contents) -> T,
    ) -> T {
        self.update_inode(id, |inode| update(&mut inode.contents))
    }

    pub fn get_metadata(&self, id: InodeId) -> Metadata {
        let inode = &self.inodes[&id];
        Metadata {
            length: inode.contents.get_length() as u64,
            link_count: inode.link_count,
            is_directory: inode.directory.is_some(),
            identity: (0, id),
        }
    }

    pub fn open_handle(&mut self, id: InodeId) {
        self.update_inode(id, |inode| inode.handle_count += 1);
    }

    pub fn close_handle(&mut self, id: InodeId) {
        self.update_inode(id, |inode| {
            inode.handle_count -= 1;
            if inode.handle_count == 0 {
                inode.contents.shrink_allocation();
            }
        });
    }

    pub fn close_all_handles(&mut self) {
        self.inodes.values_mut().for_each(|inode| inode.handle_count = 0);
        self.used_bytes = self.inodes.values().map(Inode::get_used_bytes).sum();
    }

    pub fn get_entries(&self, id: InodeId) -> Result<&Entries> {
        Ok(&self.inodes[&id].directory.as_ref().ok_or(Errno::NOTDIR)?.entries)
    }

    pub fn find_inode(&self, path: &Path) -> Result<InodeId> {
        path.components().try_fold(ROOT_INODE, |id, component| match component {
            Component::RootDir => Ok(id),
            Component::Normal(name) => self.get_entries(id)?.get(name).copied().ok_or(Errno::NOENT),
            _ => Err(Errno::INVAL),
        })
    }

    /// Returns the directory and the name of `path`, and the inode that has this name now.
    fn find_entry<'a>(&self, path: &'a Path) -> Result<(InodeId, &'a OsStr, Option<InodeId>)> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
        let directory = self.find_inode(parent)?;
        Ok((directory, name, self.get_entries(directory)?.get(name).copied()))
    }

    fn change_names(&mut self, directory: InodeId, change: NameChange) -> Result<()> {
        for (name, id) in &change {
            let replaced = self.get_entries(directory)?.get(name).copied();
            id.iter().for_each(|&id| self.update_inode(id, |inode| inode.link_count += 1));
            if let Some(replaced) = replaced {
                self.update_inode(replaced, |inode| inode.link_count -= 1);
                self.unlinked_count += usize::from(self.inodes[&replaced].link_count == 0);
            }
        }
        self.update_directory(directory, |directory| {
            apply_change(&mut directory.entries, change.clone());
            directory.unsynced_changes.push(change);
        })
    }

    fn update_directory(&mut self, id: InodeId, update: impl FnOnce(&mut Directory)) -> Result<()> {
        self.update_inode(id, |inode| inode.directory.as_mut().map(update).ok_or(Errno::NOTDIR))
    }

    pub fn create_inode(&mut self, path: &Path, is_directory: bool) -> Result<InodeId> {
        let (id, directory) = (self.next_inode, is_directory.then(Directory::default));
        self.next_inode += 1;
        self.inodes.insert(id, Inode { directory, ..Inode::default() });
        self.link_inode(id, path).inspect_err(|_| drop(self.inodes.remove(&id))).map(|()| id)
    }

    pub fn link_inode(&mut self, id: InodeId, path: &Path) -> Result<()> {
        let (directory, name, None) = self.find_entry(path)? else { return Err(Errno::EXIST) };
        self.change_names(directory, vec![(name.into(), Some(id))])
    }

    /// Between two directories, the new name and the removal of the old one become durable separately.
    pub fn rename_entry(&mut self, source: &Path, target: &Path) -> Result<()> {
        let (source_directory, source_name, id) = self.find_entry(source)?;
        let (target_directory, target_name, replaced) = self.find_entry(target)?;
        let addition = (target_name.into(), Some(id.ok_or(Errno::NOENT)?));
        let removal = (source_name.into(), None);
        if id == replaced {
            Ok(())
        } else if source_directory == target_directory {
            self.change_names(target_directory, vec![addition, removal])
        } else {
            self.change_names(target_directory, vec![addition])?;
            self.change_names(source_directory, vec![removal])
        }
    }

    /// Removes `path`, and first the contents of a directory.
    pub fn remove_entry(&mut self, path: &Path) -> Result<()> {
        let (directory, name, id) = self.find_entry(path)?;
        let children = self.get_entries(id.ok_or(Errno::NOENT)?).cloned().unwrap_or_default();
        children.keys().try_for_each(|child| self.remove_entry(&path.join(child)))?;
        self.change_names(directory, vec![(name.into(), None)])
    }

    /// Lists the files beneath `path`, at any depth.
    pub fn list_files(&self, path: &Path) -> Vec<PathBuf> {
        match self.find_inode(path).map(|id| self.get_entries(id)) {
            Ok(Ok(entries)) => {
                entries.keys().flat_map(|name| self.list_files(&path.join(name))).collect()
            }
            Ok(Err(_)) => vec![path.into()],
            Err(_) => Vec::new(),
        }
    }

    pub fn sync_directory(&mut self, path: &Path) -> Result<()> {
        self.update_directory(self.find_inode(path)?, |directory| {
            for change in directory.unsynced_changes.drain(..) {
                apply_change(&mut directory.durable_entries, change);
            }
        })?;
        // The traversal is amortised over the removals.
        if 8 * self.unlinked_count > self.inodes.len() {
            self.free_unreachable_inodes();
        }
        Ok(())
    }

    /// Frees the inodes that are not open, and that no power loss could give a name.
    fn free_unreachable_inodes(&mut self) {
        let mut unvisited = std::mem::take(&mut self.inodes);
        let mut pending = vec![ROOT_INODE];
        while let Some(id) = pending.pop() {
            let Some(inode) = unvisited.remove(&id) else { continue };
            if let Some(directory) = &inode.directory {
                let changes = directory.unsynced_changes.iter().flatten();
                pending.extend(directory.durable_entries.values());
                pending.extend(changes.filter_map(|(_, id)| *id));
            }
            self.inodes.insert(id, inode);
        }
        self.inodes.extend(unvisited.into_iter().filter(|(_, inode)| inode.handle_count > 0));
        self.unlinked_count = 0;
    }

    /// Loses each unsynced change with `loss_probability`. No handle may be open.
    pub fn lose_changes(&mut self, rng: &mut ChaCha8Rng, loss_probability: f64) {
        for inode in self.inodes.values_mut() {
            inode.contents.lose_changes(rng, loss_probability);
            let Some(directory) = &mut inode.directory else { continue };
            for change in directory.unsynced_changes.drain(..) {
                if !rng.random_bool(loss_probability) {
                    apply_change(&mut directory.durable_entries, change);
                }
            }
            directory.entries.clone_from(&directory.durable_entries);
        }
        self.free_unreachable_inodes();
        let directories = self.inodes.values().filter_map(|inode| inode.directory.as_ref());
        let links = Vec::from_iter(directories.flat_map(|own| own.entries.values().copied()));
        self.inodes.values_mut().for_each(|inode| inode.link_count = 0);
        self.used_bytes = 0;
        for id in links.into_iter().chain([ROOT_INODE]) {
            self.update_inode(id, |inode| inode.link_count += 1);
        }
    }
}
