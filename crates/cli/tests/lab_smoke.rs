//! `scenarios/smoke.toml` with real processes. It runs alone: it has its own test binary, and
//! `.config/nextest.toml` gives it every thread.

use std::process::Command;

use serde_json::Value;

#[test]
fn smoke_scenario_passes_with_every_request_saved() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/smoke.toml");
    let output = Command::new(env!("CARGO_BIN_EXE_wulan"))
        .args([
            "lab",
            "run",
            scenario,
            "--set=storage.reserve_bytes=134217728",
            "--output-directory",
        ])
        .arg(directory.path())
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    let last_line = text.lines().last().unwrap();
    assert!(last_line.starts_with("saved_per_s=") && last_line.ends_with(" check=passed"));

    let summary = std::fs::read(directory.path().join("summary.json")).unwrap();
    let summary: Value = serde_json::from_slice(&summary).unwrap();
    let (mut saved_count, mut certificate_ms) = (0, 0.0);
    for phase in summary["phases"].as_array().unwrap() {
        assert_eq!(phase["saved"], phase["offered"], "{text}");
        let stages = phase["stages"].as_array().unwrap();
        let get_mean_ms = |name: &str| {
            stages.iter().find(|stage| stage["name"] == name).unwrap()["mean_ms"].as_f64().unwrap()
        };
        for name in ["to_entry", "seal", "commit", "block_sync", "to_terminal"] {
            assert!(get_mean_ms(name) > 0.0, "{name}: {text}");
        }
        // This stage is 0 with early receipts, so only the whole run must have it.
        certificate_ms += get_mean_ms("certificate");
        saved_count += phase["saved"].as_u64().unwrap();
    }
    assert!(certificate_ms > 0.0, "{text}");
    assert!((17_000..19_000).contains(&saved_count), "{text}");
    assert!(summary["check"]["requests_checked"].as_u64().unwrap() > saved_count);
    assert_eq!(summary["faults"][0]["kind"], "crash");
    assert!(directory.path().join("report.html").exists());
}
