//! A location whose listings and reads fail.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use object_store::GetRange;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::harness::TestArchive;
use crate::store::Objects;

#[derive(Default)]
pub struct Faults {
    /// That a listing fails, is empty, or is short.
    pub listing_probability: f64,
    /// That a read fails, as a bad sector or otherwise.
    pub read_probability: f64,
    /// That the location is an empty mount point for the next few calls.
    pub unmount_probability: f64,
    /// Objects whose names contain one of these fail every read and copy, until they are written.
    pub unreadable_names: BTreeSet<String>,
    pub lacks_hard_links: bool,
    pub unmounted_call_count: u32,
}

pub struct FaultyObjects {
    objects: Arc<dyn Objects>,
    pub faults: Mutex<Faults>,
    random: Mutex<ChaCha8Rng>,
}

impl TestArchive {
    /// The faults last until the next restart.
    pub fn inject_faults(&mut self, seed: u64, faults: Faults) -> Arc<FaultyObjects> {
        let (objects, random) =
            (self.archiver.store.objects.clone(), ChaCha8Rng::seed_from_u64(seed));
        let faulty =
            Arc::new(FaultyObjects { objects, faults: faults.into(), random: random.into() });
        self.archiver.store.objects = faulty.clone();
        faulty
    }
}

impl FaultyObjects {
    fn check_mount(&self) -> io::Result<()> {
        let (mut faults, mut random) = (self.faults.lock(), self.random.lock());
        if random.random_bool(faults.unmount_probability) {
            faults.unmounted_call_count = random.random_range(1..8);
        }
        let Some(count) = faults.unmounted_call_count.checked_sub(1) else { return Ok(()) };
        faults.unmounted_call_count = count;
        Err(ErrorKind::NotFound.into())
    }

    fn check_read(&self, name: &str) -> io::Result<()> {
        self.check_mount()?;
        let (faults, mut random) = (self.faults.lock(), self.random.lock());
        let is_unreadable = faults.unreadable_names.iter().any(|part| name.contains(part));
        if !is_unreadable && !random.random_bool(faults.read_probability) {
            return Ok(());
        }
        Err(if random.random() { ErrorKind::InvalidData } else { ErrorKind::Other }.into())
    }
}

impl Objects for FaultyObjects {
    fn read_object(&self, name: &str, range: Option<GetRange>) -> io::Result<(u64, Bytes)> {
        self.check_read(name).and_then(|()| self.objects.read_object(name, range))
    }

    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.check_mount()?;
        self.faults.lock().unreadable_names.retain(|part| !name.contains(part));
        self.objects.write_object(name, bytes)
    }

    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.check_mount().and_then(|()| self.objects.create_object(name, bytes))
    }

    fn copy_object(&self, name: &str, copy_name: &str) -> io::Result<()> {
        if self.faults.lock().lacks_hard_links {
            return Err(ErrorKind::PermissionDenied.into());
        }
        self.check_read(name).and_then(|()| self.objects.copy_object(name, copy_name))
    }

    fn list_names(&self, directory: &str, name_prefix: &str) -> io::Result<Vec<String>> {
        if self.check_mount().is_err() {
            return Ok(Vec::new());
        }
        let mut names = self.objects.list_names(directory, name_prefix)?;
        names.sort();
        let (faults, mut random) = (self.faults.lock(), self.random.lock());
        match random.random_bool(faults.listing_probability).then(|| random.random_range(0..4)) {
            Some(0) => return Err(ErrorKind::Other.into()),
            Some(1) => names.clear(),
            Some(2) => names.truncate(random.random_range(0..=names.len())),
            Some(_) => names.retain(|_| random.random()),
            None => {}
        }
        Ok(names)
    }

    fn delete_staging_files(&self, directory: &str, time: SystemTime) -> io::Result<()> {
        self.objects.delete_staging_files(directory, time)
    }
}
