//! What a connection without an enrolled key cannot cause.

use wulan_replica::Reader;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answer_to_a_replaced_admin_key_does_not_authenticate_its_connection() {
    let port = Port::start_port(ClientPortConfig::default());
    for is_enrolled in [false, true] {
        let registration = port.sessions.register_connection();
        let connection = registration.session.id;
        if is_enrolled {
            let reader = Reader { bank: BankId(0), is_repeat: false };
            port.sessions.deliver_reply(Reply::Assignment { connection, reader });
        }
        let answer = QueryAnswer::KeyChanges(Vec::new());
        let message = ServerMessage::Answer { digest: Digest::default(), answer };
        port.sessions.deliver_reply(Reply::Message { connection, message });
        assert_eq!(registration.session.is_authenticated(), is_enrolled);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_requests_of_closed_connections_do_not_count_as_waiting() {
    let port = Port::start_port(ClientPortConfig::default());
    for created_at in 0..5 {
        let (registration, request) =
            (port.sessions.register_connection(), port.fixture.sign_request(created_at, 0));
        let (connection, digest) = (registration.session.id, request.digest);
        port.sessions.receive_message(
            &registration.session,
            ClientMessage::Request(request),
            Some(0),
            1,
        );
        assert!(
            registration.session.take_deliveries().is_empty(),
            "hedge {created_at} is declined"
        );
        drop(registration);
        let message = ServerMessage::Refusal { digest, reason: Refusal::UnknownTerminal };
        port.sessions.deliver_reply(Reply::Message { connection, message });
        // The port samples one request in 20 ms.
        tokio::time::sleep(Duration::from_millis(25)).await;
    }
}
