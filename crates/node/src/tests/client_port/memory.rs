//! The memory of unsent replies and of partly received messages.

use wulan_replica::Reader;

use super::*;
use crate::terminals::{Delivery, Registration};

const PAGE_BYTES: usize = 2 << 20;

/// A connection whose replies nothing takes. It has asked for one page of a feed of `bank`.
fn request_page(port: &Port, bank: u16) -> Registration<'_> {
    let registration = port.sessions.register_connection();
    let (connection, reader) =
        (registration.session.id, Reader { bank: BankId(bank), is_repeat: false });
    port.sessions.deliver_reply(Reply::Assignment { connection, reader });
    let block = create_block(1, &[port.fixture.sign_request(1, 0)]);
    let proofs = vec![(block.create_proof(0).unwrap(), Remittance(vec![0; PAGE_BYTES]))];
    let answer = QueryAnswer::Receipts(vec![BlockReceipts {
        certificate: block.certificate.clone(),
        proofs,
    }]);
    let message = ServerMessage::Answer { digest: Digest::default(), answer };
    port.sessions.deliver_reply(Reply::Message { connection, message });
    registration
}

fn has_page(registration: &Registration) -> bool {
    let deliveries = registration.session.take_deliveries();
    !registration.session.is_closed()
        && matches!(deliveries[..], [Delivery::Message(ServerMessage::Answer { .. })])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unread_pages_stay_within_the_budget_and_yield_to_other_banks() {
    let port = Port::start_port(ClientPortConfig::default());
    let flood = Vec::from_iter((0..200).map(|_| request_page(&port, 3)));
    let payer = port.sessions.register_connection();
    port.send_receipts(payer.session.id, 2, &vec![port.fixture.sign_request(2, 0); 10_000]);
    let others = Vec::from_iter((0..20).map(|_| request_page(&port, 1)));
    assert!(!payer.session.is_closed() && payer.session.take_deliveries().len() == 10_000);
    assert!(others.iter().all(has_page));
    let page_count = flood.iter().filter(|own| has_page(own)).count();
    assert!((100..=108).contains(&page_count), "bank 3 holds {page_count} pages");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unfinished_messages_delay_no_other_large_request() {
    let config = ClientPortConfig { io_timeout_ms: 3_600_000, ..ClientPortConfig::default() };
    let port = Port::start_port(config);
    let (request, mut flood) = (port.fixture.sign_request(1, 130_000), Vec::new());
    let frame = encode_requests(std::slice::from_ref(&request));
    for index in 0..600 {
        let mut connection = port.open_connection().await;
        connection.send_bytes(&frame[..if index < 50 { 5 } else { frame.len() - 1 }]).await;
        flood.push(connection);
    }
    assert_eq!(flood[50].read_message().await, None, "the oldest holder of memory stays");
    port.open_connection().await.send_bytes(&frame).await;
    flood[0].send_bytes(&frame[5..]).await;
    assert!(port.wait_for_requests(2).iter().all(|(_, own)| *own == request));
}
