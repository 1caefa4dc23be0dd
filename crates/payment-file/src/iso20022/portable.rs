//! The names that every common XML parser accepts. Ours accepts more, which would let a payer write
//! a document that stops the payee's hub.

use anyhow::{Result, ensure};

/// Java's parser has limits of 1,000 characters and 200 attributes.
const MAX_NAME_BYTES: usize = 500;
pub const MAX_ATTRIBUTE_COUNT: usize = 64;
const RESERVED_NAMESPACES: [&str; 2] =
    ["http://www.w3.org/XML/1998/namespace", "http://www.w3.org/2000/xmlns/"];

fn has_only(text: &str, symbols: &[u8]) -> bool {
    text.len() <= MAX_NAME_BYTES
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || symbols.contains(&byte))
}

pub fn check_name(name: &str) -> Result<&str> {
    let has_start = name.starts_with(|symbol: char| symbol.is_ascii_alphabetic() || symbol == '_');
    ensure!(has_start && has_only(name, b"_-."), "{name:?} is not an XML name in ASCII");
    Ok(name)
}

pub fn check_namespace(namespace: &str) -> Result<&str> {
    let (base, fragment) = namespace.split_once('#').unwrap_or((namespace, ""));
    let is_plain = match base.split_once(':') {
        Some(("http" | "https", path)) => has_only(path, b"_-.~/"),
        Some(("urn", name)) => has_only(name, b"_-.~:$+"),
        _ => has_only(base, b"_-.~/"),
    };
    ensure!(
        is_plain
            && has_only(fragment, b"_-.")
            && namespace.len() <= MAX_NAME_BYTES
            && !RESERVED_NAMESPACES.contains(&namespace),
        "the namespace {namespace:?} is reserved, or is no plain URN or URL"
    );
    Ok(namespace)
}
