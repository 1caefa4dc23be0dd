//! A replica's home directory and its settings.

mod config;
mod directory;

pub use self::config::{ApiConfig, ClientPortConfig, LogFormat, NodeConfig};
pub use self::directory::{
    Home, ReplicaSecrets, create_home, create_home_with_config_text, read_genesis_file,
    read_private_file, write_new_file,
};
