//! Identifiers, signatures, canonical encodings and wire messages.
