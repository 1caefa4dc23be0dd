//! A bank's gateway: ISO 20022 over HTTP for its payment hub. See `docs/gateway.md`.
//!
//! The ledger decides every result and the hub keeps its cursor, so the process stores nothing.
//!
//! | Module | Job |
//! |---|---|
//! | `http` | Routes, limits and the listener |
//! | `messages` | Carries out a message's transactions, and reports their statuses |
//! | `events` | Turns the bank's feed into server-sent events |
//! | `terminal` | The clients, and the ledger's currency, time zone and directory |
//! | `reservations` | Finds and answers the credits that await this bank's acceptance |

mod events;
mod http;
mod messages;
mod reservations;
mod terminal;

pub use self::http::{ListenerOptions, TlsFiles, serve_hub};
pub use self::terminal::TerminalOptions;
