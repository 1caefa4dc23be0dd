//! A proxy with the keys of replica 0, which falsifies that replica's replies.

use std::mem::{Discriminant, discriminant};
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use wulan_network::tls;
use wulan_node::Home;
use wulan_types::*;

/// The kind of a query, or `None` for a request.
pub type MessageKind = Option<Discriminant<QueryKind>>;

#[derive(Debug, Clone)]
pub enum Fault {
    AlterField { pointer: String, seed: usize },
    Replay(QueryAnswer),
    Refuse(Refusal),
}

#[derive(Default)]
pub struct ProxyState {
    /// Applies to every reply to that kind of message.
    pub fault: Option<(MessageKind, Fault)>,
    /// Recorded while there is no fault. The receipt of a request counts as an answer.
    pub true_answers: Vec<(MessageKind, QueryAnswer)>,
    pub false_reply_count: usize,
}

/// Lists the JSON pointers of the arrays and scalars in `value`, with one element of each array.
pub fn list_fields(value: &Value, pointer: &str) -> Vec<String> {
    match value {
        Value::Object(fields) => (fields.iter())
            .flat_map(|(name, field)| list_fields(field, &format!("{pointer}/{name}")))
            .collect(),
        Value::Array(elements) => {
            // A pair may be a tuple, whose elements are different fields.
            let sample = elements.iter().enumerate().take(if elements.len() == 2 { 2 } else { 1 });
            let fields = sample
                .flat_map(|(index, element)| list_fields(element, &format!("{pointer}/{index}")));
            fields.chain([pointer.into()]).collect()
        }
        _ => vec![pointer.into()],
    }
}

fn list_other_values(value: &Value) -> Vec<Value> {
    match value {
        Value::Bool(flag) => vec![json!(!flag)],
        Value::String(text) => {
            let prefix = text.get(..text.len().saturating_sub(1)).unwrap();
            let edits = ["0", "1", "A"].map(|last| json!(format!("{prefix}{last}")));
            let names = ["applied", "settled", "pbft", "sbft"].map(Value::from);
            [&edits[..], &names, &[json!({"rejected": "insufficient_funds"})]].concat()
        }
        Value::Array(elements) => {
            let reversed: Vec<_> = elements.iter().rev().collect();
            let repeated = [&elements[..], elements].concat();
            vec![json!([]), json!(elements.get(1..)), json!(reversed), json!(repeated)]
        }
        _ => {
            let number = value.as_u64().unwrap_or(0);
            [0, number.wrapping_sub(1), number.wrapping_add(1), u32::MAX.into(), u64::MAX]
                .map(Value::from)
                .into()
        }
    }
}

pub fn alter_field(answer: &QueryAnswer, pointer: &str, seed: usize) -> Option<QueryAnswer> {
    let mut json = json!(answer);
    let values = list_other_values(json.pointer(pointer)?);
    let set_field = |value| {
        *json.pointer_mut(pointer)? = value;
        serde_json::from_value(json.clone()).ok().filter(|altered| altered != answer)
    };
    let answers: Vec<_> = values.into_iter().filter_map(set_field).collect();
    answers.get(seed.checked_rem(answers.len())?).cloned()
}

/// Gives altered contents a valid signature.
pub fn sign_again(keyring: &Keyring, answer: &mut QueryAnswer) {
    match answer {
        QueryAnswer::Absence(signed) => *signed = keyring.sign_value(signed.value.clone()),
        QueryAnswer::Currency(Some(signed)) => *signed = keyring.sign_value(signed.value),
        QueryAnswer::StatementSummary(signed) => {
            **signed = keyring.sign_value(signed.value.clone())
        }
        QueryAnswer::StatementProgress(signed) => {
            **signed = keyring.sign_value(signed.value.clone())
        }
        _ => {}
    }
}

impl ProxyState {
    fn filter_reply(
        &mut self,
        keyring: &Keyring,
        kind: MessageKind,
        reply: ServerMessage,
    ) -> ServerMessage {
        let digest = reply.get_digest();
        let true_answer = match &reply {
            ServerMessage::Answer { answer, .. } => answer.clone(),
            ServerMessage::Receipt(receipt) => QueryAnswer::Receipt(receipt.clone()),
            _ => return reply,
        };
        let Some((faulty_kind, fault)) = &self.fault else {
            self.true_answers.push((kind, true_answer));
            return reply;
        };
        let create_reply = |answer| match answer {
            QueryAnswer::Receipt(receipt) if kind.is_none() => ServerMessage::Receipt(receipt),
            answer => ServerMessage::Answer { digest, answer },
        };
        let false_reply = match fault {
            _ if *faulty_kind != kind => return reply,
            Fault::Refuse(reason) => ServerMessage::Refusal { digest, reason: *reason },
            Fault::Replay(answer) => create_reply(answer.clone()),
            Fault::AlterField { pointer, seed } => {
                let Some(mut answer) = alter_field(&true_answer, pointer, *seed) else {
                    return reply;
                };
                if pointer.contains("/value/") {
                    sign_again(keyring, &mut answer);
                }
                create_reply(answer)
            }
        };
        self.false_reply_count += 1;
        false_reply
    }
}

async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> std::io::Result<Vec<u8>> {
    let mut frame = vec![0; stream.read_u32_le().await? as usize];
    stream.read_exact(&mut frame).await?;
    Ok(frame)
}

async fn relay_messages(
    home: Arc<Home>,
    state: Arc<Mutex<ProxyState>>,
    terminal: TcpStream,
) -> std::io::Result<()> {
    let (address, keyring) = (home.config.client_listen_address, home.create_keyring());
    let replica = TcpStream::connect(address).await?;
    [&terminal, &replica].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
    let server_config = tls::create_server_config(&home.secrets.transport_seed).unwrap();
    let client_config = tls::create_client_config(&home.secrets.derive_public_keys().1.0).unwrap();
    let mut terminal = TlsAcceptor::from(Arc::new(server_config)).accept(terminal).await?;
    let connector = TlsConnector::from(Arc::new(client_config));
    let mut replica = connector.connect(address.ip().into(), replica).await?;
    let mut last_certificate = None;
    loop {
        let frame = read_frame(&mut terminal).await?;
        let kind = match decode(&frame).unwrap() {
            ClientMessage::Query(signed) => Some(discriminant(&signed.query.kind)),
            ClientMessage::Request(_) => None,
        };
        replica.write_all(&encode(&frame)).await?;
        let reply: ServerMessage = decode(&read_frame(&mut replica).await?).unwrap();
        let reply = reply.expand_receipt(&mut last_certificate);
        let reply = state.lock().unwrap().filter_reply(&keyring, kind, reply);
        terminal.write_all(&encode(&encode(&reply))).await?;
    }
}

/// Listens on the client address that the genesis gives the replica of `home`.
pub async fn start_proxy(home: Arc<Home>) -> Arc<Mutex<ProxyState>> {
    let listener = TcpListener::bind(&home.genesis.members[0].client_address).await.unwrap();
    let state = Arc::<Mutex<ProxyState>>::default();
    let shared_state = state.clone();
    tokio::spawn(async move {
        while let Ok((terminal, _)) = listener.accept().await {
            tokio::spawn(relay_messages(home.clone(), shared_state.clone(), terminal));
        }
    });
    state
}
