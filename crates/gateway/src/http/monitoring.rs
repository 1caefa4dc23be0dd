//! `GET /health`, `GET /liquidity` and `GET /metrics`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::time::timeout;
use wulan_types::{LiquidityReport, PageScope};

use super::problem::Problem;
use super::state::GatewayState;
use crate::terminal::REFRESH_TIMEOUT;

/// Below the default timeout of a scrape.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

async fn wait_for_read<T>(
    read: impl Future<Output = Result<T, impl ToString>>,
) -> Result<T, Problem> {
    let result = timeout(READ_TIMEOUT, read)
        .await
        .map_err(|_| Problem::from_outage("the cluster does not answer"))?;
    result.map_err(Problem::from_outage)
}

pub(super) async fn get_health(
    State(state): State<Arc<GatewayState>>,
) -> Result<&'static str, Problem> {
    let terminal = &state.terminal;
    // A stream may already have stopped at a key that is newer than the settings.
    let refresh_keys =
        timeout(REFRESH_TIMEOUT, terminal.select_ledger().client.refresh_key_directory());
    tokio::join!(wait_for_read(terminal.read_settings()), refresh_keys).0?;
    let directory = terminal.select_ledger().cluster.get_key_directory();
    let keys = terminal.select_ledger().client.get_remittance_keys();
    keys.check_reading_key(&directory, terminal.get_bank()).map_err(Problem::from_outage)?;
    Ok("ready\n")
}

pub(super) async fn get_liquidity(
    State(state): State<Arc<GatewayState>>,
) -> Result<Json<LiquidityReport>, Problem> {
    let read = state
        .terminal
        .select_ledger()
        .client
        .read_liquidity(PageScope::Bank(state.terminal.get_bank()));
    Ok(Json(wait_for_read(read).await?.0))
}

/// It omits the bank's figures while the cluster does not answer.
pub(super) async fn get_metrics(State(state): State<Arc<GatewayState>>) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("wulan_gateway");
    registry.register("transactions", "Reported statuses", state.transaction_counts.clone());
    registry.register(
        "refused_messages",
        "Messages that got an admi.002",
        state.refusal_counts.clone(),
    );
    let pending_count = state.messages.count_pending_transactions() as f64;
    let mut gauges = vec![("pending_transactions", "Transactions without a result", pending_count)];
    if let Ok(Json(report)) = get_liquidity(State(state)).await {
        gauges.push((
            "balance",
            "The sum of the bank's accounts, in minor units",
            report.balance as f64,
        ));
        gauges.push((
            "reserved",
            "The part of the balance that open reservations hold",
            report.reserved as f64,
        ));
        let headroom = report.bank.and_then(|own| own.headroom);
        gauges.extend(
            headroom.map(|own| ("headroom", "What the debit cap still allows", own as f64)),
        );
    }
    gauges
        .into_iter()
        .for_each(|(name, help, value)| registry.register(name, help, ConstGauge::new(value)));
    let mut text = String::new();
    _ = prometheus_client::encoding::text::encode(&mut text, &registry);
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
