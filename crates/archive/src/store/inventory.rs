//! The record of what has been verified, which spares a restart from reading the whole archive.
//! If it is lost, every segment is verified again.

use std::io;

use rangemap::RangeInclusiveMap;
use serde::{Deserialize, Serialize};
use wulan_types::Height;

use crate::{ArchiveStore, HeightSet};

const OBJECT_NAME: &str = "inventory.json";

/// What the archive has of every block of a segment. Each variant includes the earlier ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Completeness {
    Blocks,
    /// The member's form of every batch.
    Share,
    /// Every remittance of the member's bank.
    Remittances,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Inventory {
    pub heights: RangeInclusiveMap<Height, Completeness>,
    /// The heights whose blocks were found to be beyond the reach of retired keys. They stay so
    /// when a later key change and a gap remove the evidence. Release 0.5.0 recorded none.
    #[serde(default)]
    pub proven_heights: HeightSet,
    /// The heights that release 0.5.0 verified or that f + 1 peers agreed on, and that no later block
    /// has proven or refuted. Once checked they are among `proven_heights`, but they prove and refute no other block.
    #[serde(default)]
    pub inherited_heights: HeightSet,
    /// The heights at which the archive may have had blocks of an abandoned chain. Their
    /// certificates prove nothing, so only a later block adds them to `proven_heights`.
    #[serde(default)]
    pub disputed_heights: HeightSet,
    /// The heights that the latest dispute has taken from `proven_heights`, and whose files have not
    /// been written since. A proof of one shows that the fork is above it.
    #[serde(default)]
    pub suspended_heights: HeightSet,
    /// The segments up to this height await the comparison with the later ones. `None` means all.
    #[serde(default)]
    pub uncompared_height: Option<Height>,
    /// Those of the segments with a `partial` batch whose full form no source has supplied.
    #[serde(default)]
    pub heights_without_payloads: HeightSet,
    /// Whether a verified segment has had a coded batch. Release 0.5.0 did not record that.
    #[serde(default)]
    pub has_coded_batches: bool,
    /// The running scrub has verified the segments up to this height.
    pub scrubbed_height: Height,
    /// In seconds since the Unix epoch.
    pub scrub_started_at: Option<u64>,
    /// The same for the last finished scrub.
    pub previous_scrub_started_at: Option<u64>,
}

impl Inventory {
    pub fn select_heights(&self, is_selected: impl Fn(Completeness) -> bool) -> HeightSet {
        let runs = self.heights.iter().filter(|&(_, &completeness)| is_selected(completeness));
        runs.map(|(heights, _)| heights.clone()).collect()
    }

    pub fn get_uncompared_height(&self) -> Height {
        self.uncompared_height.unwrap_or(Height::MAX)
    }

    /// Lists the disputed heights that no later block has proven.
    pub fn list_unresolved_heights(&self) -> HeightSet {
        self.disputed_heights.iter().flat_map(|run| self.proven_heights.gaps(run)).collect()
    }

    pub fn get_last_height(&self) -> Height {
        self.heights.last_range_value().map_or(0, |(heights, _)| *heights.end())
    }
}

impl ArchiveStore {
    /// An absent or malformed record counts as empty.
    pub(crate) fn read_inventory(&self) -> io::Result<Inventory> {
        let bytes = self.read_whole_object(OBJECT_NAME)?;
        let stored = bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok());
        Ok(stored.and_then(StoredInventory::decode).unwrap_or_default())
    }

    /// Lists the heights that the archive process has proven against forgery with retired keys.
    pub fn list_proven_heights(&self) -> io::Result<HeightSet> {
        Ok(self.read_inventory()?.proven_heights)
    }

    pub(crate) fn write_inventory(&self, inventory: &impl Serialize) -> io::Result<()> {
        let inventory = serde_json::to_value(inventory)?;
        let stored = StoredInventory { digest: hash_json(&inventory), inventory };
        self.objects.write_object(OBJECT_NAME, serde_json::to_vec(&stored)?.into())
    }
}

/// The digest keeps a damaged digit from becoming an attestation.
#[derive(Serialize, Deserialize)]
struct StoredInventory {
    digest: wulan_types::Digest,
    inventory: serde_json::Value,
}

impl StoredInventory {
    fn decode(self) -> Option<Inventory> {
        let is_intact = hash_json(&self.inventory) == self.digest;
        let has_proofs = self.inventory.get("proven_heights").is_some();
        let mut inventory: Inventory =
            serde_json::from_value(self.inventory).ok().filter(|_| is_intact)?;
        if !has_proofs {
            inventory.inherited_heights = inventory.select_heights(|_| true);
        }
        Some(inventory)
    }
}

fn hash_json(value: &serde_json::Value) -> wulan_types::Digest {
    wulan_types::hash_bytes("archive-inventory", value.to_string().as_bytes())
}
