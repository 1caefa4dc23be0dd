//! The names of enum variants in metrics, logs and text.

use serde::Serialize;

/// Returns the name that JSON gives to a variant without fields.
pub fn get_code(variant: impl Serialize) -> String {
    let value = serde_json::to_value(variant).unwrap_or_default();
    value.as_str().unwrap_or_default().into()
}
