//! The public side of encrypted remittances: their layout, their disclosure, and the ledger's keys.
//! Only the `client` crate handles secret keys. `docs/encryption.md` has the construction.

mod directory;
mod envelope;
mod plaintext;

pub use directory::*;
pub use envelope::*;
pub use plaintext::*;
