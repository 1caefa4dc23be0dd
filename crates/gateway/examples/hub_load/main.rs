//! Loads two gateways like a pair of hubs:
//! `hub_load PAYER_ADDRESS PAYEE_ADDRESS RATE SECONDS TLS_DIRECTORY HTTP2_CONNECTIONS`.
//!
//! With 0 of those connections, each message in flight has one of HTTP/1.1.
//!
//! It sends single instant payments from `AAAADEFF` to `BBBBFRPP` at Poisson times, over mutual TLS,
//! and accepts any reservation. Latencies count from when a payment was due. It fails unless every payment
//! gets `ACSC` and exactly one event.

mod pool;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::task::JoinSet;

use self::pool::ConnectionPool;

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd";
/// The load rises linearly for this long, while the connections open. It is not measured.
const RAMP_DURATION: Duration = Duration::from_secs(3);
const EVENT_TIMEOUT: Duration = Duration::from_secs(20);

fn find_between<'a>(text: &'a str, start: &str, end: &str) -> Result<&'a str> {
    let rest = text.split_once(start).and_then(|(_, rest)| rest.split_once(end));
    rest.map(|(value, _)| value).with_context(|| format!("{start:?} is missing in {text}"))
}

fn create_uetr() -> String {
    let id = format!("{:032x}", rand::random::<u128>());
    format!("{}-{}-4{}-8{}-{}", &id[..8], &id[8..12], &id[13..16], &id[17..20], &id[20..])
}

fn format_payment(uetr: &str) -> String {
    let (now, number) = (format!("{:.3}", Timestamp::now()), rand::random::<u64>());
    let format_party = |name: &str, iban: &str| {
        format!(
            "<{name}><Nm>Customer {:x}</Nm><PstlAdr><StrtNm>Station Road</StrtNm><TwnNm>Springfield</TwnNm><Ctry>{}</Ctry></PstlAdr></{name}>\
            <{name}Acct><Id><IBAN>{iban}</IBAN></Id></{name}Acct>",
            rand::random::<u64>(),
            &iban[..2]
        )
    };
    format!(
        "<Document xmlns=\"{NAMESPACE}:pacs.008.001.08\"><FIToFICstmrCdtTrf><GrpHdr><MsgId>{number}</MsgId><CreDtTm>{now}</CreDtTm>\
        <NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf><PmtId><EndToEndId>{number}</EndToEndId>\
        <UETR>{uetr}</UETR></PmtId><PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><IntrBkSttlmAmt Ccy=\"EUR\">0.{:02}</IntrBkSttlmAmt>\
        <AccptncDtTm>{now}</AccptncDtTm><ChrgBr>SLEV</ChrgBr>{}<DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>\
        <CdtrAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></CdtrAgt>{}<RmtInf><Ustrd>Invoice {number:x}</Ustrd></RmtInf>\
        </CdtTrfTxInf></FIToFICstmrCdtTrf></Document>",
        1 + number % 20,
        format_party("Dbtr", "DE02120300000000202051"),
        format_party("Cdtr", "FR1420041010050500013M02606"),
    )
}

fn format_acceptance(uetr: &str, position: &str) -> String {
    format!(
        "<Document xmlns=\"{NAMESPACE}:pacs.002.001.10\"><FIToFIPmtStsRpt><GrpHdr><MsgId>{position}</MsgId></GrpHdr><TxInfAndSts>\
        <OrgnlUETR>{uetr}</OrgnlUETR><TxSts>ACCP</TxSts><ClrSysRef>{position}</ClrSysRef></TxInfAndSts></FIToFIPmtStsRpt></Document>"
    )
}

/// The arrival time of each payment's event.
type Arrivals = Mutex<HashMap<String, Instant>>;

async fn read_events(payee: Arc<ConnectionPool>, arrivals: Arc<Arrivals>) -> Result<()> {
    let mut stream = BufReader::with_capacity(1 << 20, payee.open_stream().await?);
    // Version 1.0 has no chunks.
    stream.write_all(b"GET /events HTTP/1.0\r\n\r\n").await?;
    stream.flush().await?;
    let mut line = String::new();
    while stream.read_line(&mut line).await? > 0 {
        if line.contains(" content=\"message\"") {
            let uetr = find_between(&line, " reference=\"", "\"")?;
            match find_between(&line, " type=\"", "\"")? {
                "payment" => ensure!(
                    arrivals.lock().insert(uetr.into(), Instant::now()).is_none(),
                    "{uetr} has two events"
                ),
                "reservation" => {
                    let (payee, message) = (
                        payee.clone(),
                        format_acceptance(uetr, find_between(&line, " position=\"", "\"")?),
                    );
                    tokio::spawn(async move { payee.post_message(&message).await });
                }
                _ => {}
            }
        }
        line.clear();
    }
    bail!("the stream of events has ended")
}

fn print_latencies(label: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    let get_quantile = |quantile: f64| {
        latencies[((latencies.len() - 1) as f64 * quantile) as usize].as_secs_f64() * 1e3
    };
    println!(
        "{label}: count={} p50_ms={:.1} p99_ms={:.1}",
        latencies.len(),
        get_quantile(0.5),
        get_quantile(0.99)
    );
}

/// Returns the UETR, the due time and the latency of each payment after the ramp.
async fn send_payments(
    payer: Arc<ConnectionPool>,
    rate: f64,
    duration: Duration,
) -> Result<Vec<(String, Instant, Duration)>> {
    let (started_at, mut offset, mut tasks) = (Instant::now(), Duration::ZERO, JoinSet::new());
    while offset < RAMP_DURATION + duration {
        let share = offset.div_duration_f64(RAMP_DURATION).clamp(0.05, 1.0);
        offset += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / (rate * share));
        let (due_at, payer) = (started_at + offset, payer.clone());
        if due_at > Instant::now() {
            tokio::time::sleep_until(due_at.into()).await;
        }
        tasks.spawn(async move {
            let uetr = create_uetr();
            let report = payer.post_message(&format_payment(&uetr)).await?;
            ensure!(report.contains("<TxSts>ACSC<") && report.contains(&uetr), "{report}");
            Ok((uetr, due_at, due_at.elapsed()))
        });
    }
    let mut payments = tasks.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    payments.retain(|&(_, due_at, _)| due_at >= started_at + RAMP_DURATION);
    Ok(payments)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let [_, payer, payee, rate, seconds, tls_directory, http2_count] =
        &Vec::from_iter(std::env::args())[..]
    else {
        bail!("expected PAYER_ADDRESS PAYEE_ADDRESS RATE SECONDS TLS_DIRECTORY HTTP2_CONNECTIONS");
    };
    // The table of open files must not grow during the measurement.
    let last_descriptor = wulan_node::raise_file_limit().min(65_536) - 1;
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last_descriptor as i32)?;
    let create_pool = async |address: &str| {
        let mut pool = ConnectionPool::new(address.parse()?, tls_directory.as_ref())?;
        pool.open_http2_connections(http2_count.parse()?).await?;
        anyhow::Ok(Arc::new(pool))
    };
    let arrivals = Arc::<Arrivals>::default();
    let reader = tokio::spawn(read_events(create_pool(payee).await?, arrivals.clone()));
    let payments = send_payments(
        create_pool(payer).await?,
        rate.parse()?,
        Duration::from_secs(seconds.parse()?),
    )
    .await?;
    print_latencies("pacs.002", payments.iter().map(|payment| payment.2).collect());
    let (deadline, mut latencies) = (Instant::now() + EVENT_TIMEOUT, Vec::new());
    for (uetr, due_at, _) in &payments {
        while !arrivals.lock().contains_key(uetr) && !reader.is_finished() {
            ensure!(Instant::now() < deadline, "{uetr} has no event");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        latencies.extend(arrivals.lock().get(uetr).map(|&time| time - *due_at));
    }
    if reader.is_finished() {
        return reader.await?;
    }
    print_latencies("event", latencies);
    Ok(())
}
