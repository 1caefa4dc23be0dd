//! A replica's directory: `config.toml`, `genesis.json`, `replica.key` and `data/`.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use wulan_client::ChangeFile;
use wulan_types::{
    BankId, Ed25519, Genesis, KeyHistory, Keyring, NO_REPLICA, NodeId, PublicKey, SignatureScheme,
};

use super::config::NodeConfig;

const CONFIG_FILE: &str = "config.toml";
const GENESIS_FILE: &str = "genesis.json";
const KEY_FILE: &str = "replica.key";
const CHANGE_FILE: &str = "key-changes.json";

/// The contents of `replica.key`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaSecrets {
    #[serde(with = "hex")]
    pub signing_seed: [u8; 32],
    #[serde(with = "hex")]
    pub transport_seed: [u8; 32],
    /// The owner of keys that the genesis lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bank: Option<BankId>,
    /// The number of a node that the genesis lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<NodeId>,
}

impl ReplicaSecrets {
    /// Creates random keys.
    pub fn generate_keys(bank: Option<BankId>) -> Self {
        Self { signing_seed: rand::random(), transport_seed: rand::random(), bank, node: None }
    }

    /// Reads a key file that only its owner can access.
    pub fn read_file(path: &Path) -> Result<Self> {
        // The parser's own message could quote a seed.
        serde_json::from_str(&read_private_file(path)?).ok().with_context(|| {
            format!(
                "{} is not a replica key: expected JSON with signing_seed and transport_seed",
                path.display()
            )
        })
    }

    /// Writes a new key file that only its owner can access.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        write_new_file(path, &serde_json::to_string_pretty(self)?, true)
    }

    /// Returns the signing key and the transport key.
    pub fn derive_public_keys(&self) -> (PublicKey, PublicKey) {
        let derive_key = |seed| Ed25519.create_signer(seed).get_public_key();
        (derive_key(&self.signing_seed), derive_key(&self.transport_seed))
    }

    /// Returns the node that these keys belong to, and its bank.
    pub fn find_node(&self, genesis: &Genesis) -> Result<(NodeId, Option<BankId>)> {
        if let Some(node) = self.node {
            return Ok((node, self.bank));
        }
        let keys = self.derive_public_keys();
        let index = genesis
            .members
            .iter()
            .position(|member| (member.signing_key, member.transport_key) == keys)
            .or(self.bank.map(usize::from).filter(|&bank| bank < genesis.members.len()))
            .with_context(|| {
                format!(
                    "no member of genesis {:?} has this replica's signing key {} and transport key {}",
                    genesis.name, keys.0, keys.1
                )
            })?;
        Ok((index as NodeId, Some(BankId(index as u16))))
    }
}

/// The validated contents of a replica's directory.
pub struct Home {
    /// Its paths are resolved against the home directory.
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub key_history: KeyHistory,
    /// The copy of the key changes that outlasts a loss of the data directory.
    pub public_change_file: ChangeFile,
    pub secrets: ReplicaSecrets,
    pub node_id: NodeId,
    pub bank: Option<BankId>,
    pub data_directory: PathBuf,
}

impl Home {
    /// Reads the directory and checks that its key, genesis and config belong together.
    pub fn open(home_directory: &Path) -> Result<Self> {
        let (config, genesis) = Self::read_public_files(home_directory)?;
        let secrets = ReplicaSecrets::read_file(&home_directory.join(KEY_FILE))?;
        let (node_id, bank) = secrets.find_node(&genesis)?;
        let key_history = Self::read_key_history(home_directory, &config, &genesis)?;
        Ok(Self {
            node_id,
            bank,
            key_history,
            public_change_file: Self::get_public_change_file(home_directory),
            data_directory: config.data_directory.clone().unwrap_or_default(),
            genesis: Arc::new(genesis),
            config,
            secrets,
        })
    }

    /// Reads the config and the genesis, which needs no access to the key.
    pub fn read_public_files(home_directory: &Path) -> Result<(NodeConfig, Genesis)> {
        let config = Self::read_config(home_directory)?;
        let genesis_path = home_directory.join(GENESIS_FILE);
        let genesis = read_genesis_file(&genesis_path)?;
        if let Some(expected) = config.cluster_id {
            let actual = genesis.compute_cluster_id();
            ensure!(
                actual == expected,
                "{} has digest {actual}, but cluster_id in {CONFIG_FILE} is {expected}",
                genesis_path.display()
            );
        }
        Ok((config, genesis))
    }

    /// Returns the file of key changes beside the home's genesis.
    pub fn get_public_change_file(home_directory: &Path) -> ChangeFile {
        ChangeFile::for_genesis(&home_directory.join(GENESIS_FILE))
    }

    /// Returns the file in which the replica stores key changes.
    pub(crate) fn get_stored_change_file(config: &NodeConfig) -> ChangeFile {
        ChangeFile(config.data_directory.clone().unwrap_or_default().join(CHANGE_FILE))
    }

    /// Verifies and merges the key changes beside the genesis and in the data directory.
    pub fn read_key_history(
        home_directory: &Path,
        config: &NodeConfig,
        genesis: &Genesis,
    ) -> Result<KeyHistory> {
        let mut history = KeyHistory::new(genesis, Arc::new(Ed25519));
        let files =
            [Self::get_public_change_file(home_directory), Self::get_stored_change_file(config)];
        let damaged = crate::key_changes::find_damaged_copy(&files, genesis);
        for file in files.iter().filter(|file| damaged.is_none_or(|own| own.0 != file.0)) {
            file.extend_history(&mut history)?;
        }
        Ok(history)
    }

    /// Reads `config.toml`, resolves its paths and sets `data_directory`.
    pub fn read_config(home_directory: &Path) -> Result<NodeConfig> {
        let path = home_directory.join(CONFIG_FILE);
        let text = fs::read_to_string(&path).with_context(|| {
            format!("cannot read {}; `wulan init` creates a home directory", path.display())
        })?;
        let text = wulan_migration::convert_config(&text)
            .with_context(|| format!("invalid {}", path.display()))?;
        let mut config: NodeConfig =
            toml::from_str(&text).with_context(|| format!("invalid {}", path.display()))?;
        config.data_directory.get_or_insert_with(|| "data".into());
        let paths = [
            &mut config.data_directory,
            &mut config.link_conditions_file,
            &mut config.history_file,
            &mut config.trace_file,
            &mut config.api.tls_certificate_file,
            &mut config.api.tls_key_file,
        ];
        for path in paths.into_iter().flatten() {
            *path = home_directory.join(&path);
        }
        config.archive.resolve_paths(home_directory);
        Ok(config)
    }

    /// Returns the replica's signer, with the latest known committee.
    pub fn create_keyring(&self) -> Keyring {
        let committee = self.key_history.get_committee().clone();
        Keyring {
            own_id: committee.find_node(self.node_id).unwrap_or(NO_REPLICA),
            committee,
            signer: Ed25519.create_signer(&self.secrets.signing_seed),
        }
    }
}

/// Creates whatever is missing of a home directory. An existing config is kept, and an existing
/// genesis or key must equal the argument.
pub fn create_home(
    home_directory: &Path,
    genesis: &Genesis,
    secrets: &ReplicaSecrets,
    config: &NodeConfig,
) -> Result<()> {
    create_home_with_config_text(home_directory, genesis, secrets, &toml::to_string(config)?)
}

/// Like [`create_home`], with the literal text of `config.toml`.
pub fn create_home_with_config_text(
    home_directory: &Path,
    genesis: &Genesis,
    secrets: &ReplicaSecrets,
    config_text: &str,
) -> Result<()> {
    secrets.find_node(genesis)?;
    let [genesis_path, key_path, config_path] =
        [GENESIS_FILE, KEY_FILE, CONFIG_FILE].map(|name| home_directory.join(name));
    ensure!(
        !genesis_path.exists() || read_genesis_file(&genesis_path)? == *genesis,
        "{} holds another genesis, and is never overwritten",
        genesis_path.display()
    );
    ensure!(
        !key_path.exists() || ReplicaSecrets::read_file(&key_path)? == *secrets,
        "{} holds another key, and is never overwritten",
        key_path.display()
    );
    if !genesis_path.exists() {
        write_new_file(&genesis_path, &serde_json::to_string_pretty(genesis)?, false)?;
    }
    if !key_path.exists() {
        secrets.write_file(&key_path)?;
    }
    if !config_path.exists() {
        write_new_file(&config_path, config_text, false)?;
    }
    let data_directory = Home::read_config(home_directory)?.data_directory.unwrap_or_default();
    create_directory(&data_directory)
        .with_context(|| format!("cannot create {}", data_directory.display()))
}

/// Reads and validates a genesis file.
pub fn read_genesis_file(path: &Path) -> Result<Genesis> {
    let text = fs::read_to_string(path)
        .with_context(|| format!("cannot read the genesis {}", path.display()))?;
    Genesis::parse_json(&text).with_context(|| path.display().to_string())
}

/// Reads a key file, and fails if its mode gives access to the group or to others.
pub fn read_private_file(path: &Path) -> Result<String> {
    let describe_failure = || format!("cannot read the key file {}", path.display());
    let mode = fs::metadata(path).with_context(describe_failure)?.permissions().mode() & 0o777;
    ensure!(
        mode & 0o077 == 0,
        "key file {} has mode {mode:03o}, expected 600; run `chmod 600` on it",
        path.display()
    );
    fs::read_to_string(path).with_context(describe_failure)
}

/// Creates `path` and its missing ancestors. Each new name is durable only once its parent is synced.
fn create_directory(path: &Path) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(&path)?;
    let mut parents = path.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Creates and syncs a text file and its directory. Fails if the file exists.
pub fn write_new_file(path: &Path, text: &str, is_private: bool) -> Result<()> {
    let write_file = || {
        let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty());
        let directory = directory.unwrap_or(Path::new("."));
        create_directory(directory)?;
        let mode = if is_private { 0o600 } else { 0o644 };
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
        writeln!(file, "{}", text.trim_end())?;
        file.sync_all()?;
        File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot create {}", path.display()))
}
