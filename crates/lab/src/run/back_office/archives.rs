//! One archive process for each member.

use std::collections::BTreeMap;

use anyhow::{Error, Result};
use futures_util::future::select_all;
use wulan_types::{Height, ReplicaId};

use crate::run::child::Child;
use crate::run::files::{list_tree, remove_file};
use crate::run::plan::Plan;

pub(super) struct Archives<'a> {
    plan: &'a Plan,
    children: BTreeMap<ReplicaId, Child>,
}

/// Returns the last height in the name `FIRST-LAST.EXTENSION` of a segment's file.
fn parse_last_height(path: &std::path::Path) -> Option<Height> {
    path.file_stem()?.to_str()?.split_once('-')?.1.parse().ok()
}

impl<'a> Archives<'a> {
    pub fn start_processes(plan: &'a Plan) -> Result<Self> {
        let mut archives = Self { plan, children: BTreeMap::new() };
        for replica_id in plan.placement.list_local_replicas() {
            archives.start_process(replica_id)?;
        }
        Ok(archives)
    }

    fn start_process(&mut self, replica_id: ReplicaId) -> Result<()> {
        let (name, home) =
            (format!("archive-{replica_id}"), self.plan.get_home_directory(replica_id));
        let arguments = ["archive".as_ref(), "--home".as_ref(), home.as_os_str()];
        let child =
            Child::spawn_process(&name, &self.plan.get_host_directory(), &arguments, false)?;
        self.plan.yield_to_load(&child);
        self.children.insert(replica_id, child);
        Ok(())
    }

    pub async fn wait_for_exit(&mut self) -> Error {
        select_all(self.children.values_mut().map(|child| Box::pin(child.wait_for_exit()))).await.0
    }

    /// Deletes the files below `start_height` from each archive in turn, and returns their count.
    /// A running archive would restore them.
    pub async fn delete_segments(&mut self, start_height: Height) -> Result<u64> {
        let mut file_count = 0;
        for replica_id in self.plan.placement.list_local_replicas() {
            if let Some(mut child) = self.children.remove(&replica_id) {
                if let Some(status) = child.process.try_wait()? {
                    return Err(child.describe_exit(status));
                }
                child.stop_process().await?;
            }
            let (home, mut config) =
                (self.plan.get_home_directory(replica_id), self.plan.create_config(replica_id)?);
            config.archive.start_height = start_height;
            // A replica that restarts meanwhile must not read a partial file.
            std::fs::write(home.join("config.new"), toml::to_string(&config)?)?;
            std::fs::rename(home.join("config.new"), home.join("config.toml"))?;
            let directory = home.join("archive/segments");
            for (path, metadata) in list_tree(&directory) {
                if metadata.is_file()
                    && parse_last_height(&path).is_some_and(|last| last < start_height)
                {
                    remove_file(&directory.join(path))?;
                    file_count += 1;
                }
            }
            self.start_process(replica_id)?;
        }
        Ok(file_count)
    }
}
