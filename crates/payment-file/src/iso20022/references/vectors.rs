//! The references and content tags that release 0.5.0 derives. If a later release derived others,
//! the two would each pay the same transaction.

use std::io::Cursor;

use super::parse_reference;
use crate::iso20022::NAMESPACE_PREFIX;
use crate::iso20022::content::compute_content_tag;
use crate::iso20022::kind::MessageKind;
use crate::iso20022::xml_reader::MessageReader;

/// Each line has a definition, the reference, the content tag's digest and a transaction's elements.
const VECTORS: &str = include_str!("vectors.txt");

fn derive_values(definition: &str, elements: &str) -> anyhow::Result<[String; 2]> {
    let kind = MessageKind::from_definition(definition).expect("the definition is known");
    let layout = kind.get_layout();
    let wrap_text = |name: &str, text: &str| format!("<{name}>{text}</{name}>");
    let agent = "<InstgAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></InstgAgt>";
    let header = wrap_text(layout.header, &(wrap_text(layout.message_id, "Msg  1") + agent));
    let transaction = wrap_text(layout.transaction, elements);
    let body = layout.container.map_or(transaction.clone(), |name| wrap_text(name, &transaction));
    let root = wrap_text(layout.root, &(header + &body));
    let message = format!("<Document xmlns='{NAMESPACE_PREFIX}{definition}'>{root}</Document>");
    let mut reader = MessageReader::new(Cursor::new(message))?;
    let header = reader.read_header()?;
    let record = reader.read_record()?.expect("the message has a transaction");
    let tag = compute_content_tag(&header, record);
    assert_eq!(tag.rule.0, 2);
    Ok([parse_reference(kind, &header, record)?.to_string(), hex::encode(tag.digest.0)])
}

#[test]
fn references_and_content_tags_equal_those_of_release_0_5_0() -> anyhow::Result<()> {
    for line in VECTORS.lines() {
        let [definition, reference, digest, elements] = Vec::from_iter(line.split('|'))[..] else {
            panic!("{line:?} does not have 4 fields");
        };
        assert_eq!(derive_values(definition, elements)?, [reference, digest], "{line}");
    }
    Ok(())
}
