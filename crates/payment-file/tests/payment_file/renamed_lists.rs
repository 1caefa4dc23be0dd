//! Copies of a list whose id or date has changed.

use std::fs;
use std::time::Duration;

use tokio::time::{advance, timeout};
use wulan_payment_file::Plan;
use wulan_types::{BankId, ConsortiumAction, DAY, Operation, ReferenceLimits};

use crate::harness::{Harness, ONE_DAY, add_titles};
use crate::model_ledger::{Fault, START_DATE};

const DERIVED: &str = "from,to,amount,remittance\n0-1,1-1,10,wages A\n0-1,1-1,20,wages B\n";
const REFERENCED: &str = "from,to,amount,reference\n0-1,1-1,10,2027-01\n0-1,1-1,20,000556\n";
const DATE_ERROR: &str = "is not paid, because its id";
const REPEAT_ERROR: &str = "may have paid equal rows";

fn create_terminal(harness: &Harness, tag_generations: &[u16]) -> Harness {
    let mut other = Harness::from_ledger(harness.ledger.clone());
    other.ledger.1 = tag_generations.into();
    other
}

async fn advance_days(harness: &Harness, day_count: u32) {
    advance(day_count * ONE_DAY).await;
    harness.ledger.0.lock().set_frozen(7, true);
}

#[tokio::test(start_paused = true)]
async fn an_id_with_another_date_is_refused_at_any_terminal() {
    let cases: [(_, _, _, &[u16], &[u16]); _] = [
        (DERIVED, "wages-ä", "Wages Ä", &[], &[]),
        (DERIVED, "wages-ä", "'wages-a\u{308}", &[0], &[0]),
        (DERIVED, "wages A", "wages for A", &[0], &[0]),
        (REFERENCED, "000556", "556", &[], &[]),
        (DERIVED, "", "", &[1, 0], &[0]),
        (DERIVED, "", "", &[0], &[1]),
        (DERIVED, "", "", &[], &[0]),
    ];
    for (table, old_text, new_text, first_keys, second_keys) in cases {
        for date in ["2027-01-03", "2027-01-09", "2027-01-11"] {
            let first = create_terminal(&Harness::new(), first_keys);
            let text = add_titles("wages-ä", table);
            assert_eq!(first.pay_text(&text).await, "settled settled");
            advance_days(&first, u32::from(date > START_DATE)).await;
            let copy = text.replace(old_text, new_text).replace(START_DATE, date);
            let result = create_terminal(&first, second_keys).pay_text(&copy).await;
            assert!(result.contains("has already run with the date 2027-01-10"), "{result}");
            assert_eq!(first.pay_text(&text).await, "earlier earlier");
            assert_eq!(first.ledger.compute_paid_total(), 30);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_date_of_a_long_lifetime_is_looked_up() {
    let (harness, text) = (Harness::new(), add_titles("wages", DERIVED));
    let limits = ReferenceLimits { window_us: 400 * DAY, capacity: 100 };
    let action = ConsortiumAction::SetReferenceLimits { bank: BankId(0), limits };
    harness.ledger.0.lock().apply_proposal(action);
    harness.pay_text(&text).await;
    advance_days(&harness, 396).await;
    let copy = text.replace("list,wages", "list,Wages").replace(START_DATE, "2028-02-10");
    assert!(create_terminal(&harness, &[]).pay_text(&copy).await.contains(DATE_ERROR));
}

#[tokio::test(start_paused = true)]
async fn a_refused_copy_stays_refused_after_the_first_date_has_expired() {
    for table in [REFERENCED, DERIVED] {
        let (harness, text) = (Harness::new(), add_titles("wages", table));
        harness.pay_text(&text).await;
        let copy = text.replace(START_DATE, "2027-01-16");
        for _ in 0..2 {
            advance_days(&harness, 6).await;
            let entry_count = harness.ledger.0.lock().entries.len();
            let plan = Plan::read_statuses(&harness.ledger, harness.parse_text(&copy).unwrap());
            assert!(plan.await.is_err_and(|error| error.to_string().contains(DATE_ERROR)));
            assert_eq!(harness.ledger.0.lock().entries.len(), entry_count);
            assert!(create_terminal(&harness, &[]).pay_text(&copy).await.contains(DATE_ERROR));
        }
        assert_eq!(harness.ledger.compute_paid_total(), 30);
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_stops_a_further_date_only_if_the_rows_are_equal() {
    for (last_remittance, is_paid) in [("week 2", false), ("week 3", true)] {
        let harness = Harness::new();
        let pay_list = async |date: &str, remittance: &str| {
            let text = add_titles("weekly", &DERIVED.replace("wages", remittance));
            create_terminal(&harness, &[0]).pay_text(&text.replace(START_DATE, date)).await
        };
        assert_eq!(pay_list(START_DATE, "week 1").await, "settled settled");
        advance_days(&harness, 7).await;
        assert!(pay_list("2027-01-17", "week 2").await.contains(DATE_ERROR));
        advance_days(&harness, 7).await;
        let result = pay_list("2027-01-24", last_remittance).await;
        assert!(result.contains(if is_paid { "settled settled" } else { DATE_ERROR }), "{result}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_one_of_two_concurrent_dates_ever_pays() {
    let (first, text) = (Harness::new(), add_titles("wages", DERIVED));
    let copy = text.replace("list,wages", "list,Wages").replace(START_DATE, "2027-01-09");
    let second = create_terminal(&first, &[]);
    first.ledger.0.lock().lag_block_count = 50;
    for _ in 0..2 {
        let results = tokio::join!(first.pay_text(&text), second.pay_text(&copy));
        assert!(results.0.contains(DATE_ERROR) != results.1.contains(DATE_ERROR), "{results:?}");
        assert_eq!(first.ledger.compute_paid_total(), 30);
        first.ledger.0.lock().lag_block_count = 0;
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_0_5_0_began_under_a_reused_id_is_finished() {
    let (harness, text) = (Harness::new(), add_titles("daily", DERIVED));
    harness.pay_text(&text.replace(START_DATE, "2027-01-09").replace("wages", "rent")).await;
    let list = harness.parse_text(&text).unwrap();
    let (declaration, row) = (list.get_declaration().unwrap().clone(), &list.get_rows()[0]);
    harness.ledger.0.lock().execute_operation(Operation::DeclareList(declaration.into()), "");
    harness.ledger.0.lock().execute_operation(row.create_operation(), row.get_remittance());
    assert_eq!(harness.pay_text(&text).await, "earlier settled");
}

#[tokio::test(start_paused = true)]
async fn a_new_id_stops_at_the_results_of_equal_rows() {
    for (table, old_text, new_text) in [
        (DERIVED, "", ""),
        (DERIVED, "wages A\n0-1,1-1,20", "Wages  A\n0-1,1-1,21"),
        (
            DERIVED,
            "from,to,amount,remittance\n0-1,1-1,10,wages A\n0-1,1-1,20,wages B",
            "reference;to;from;amount;remittance\nA;1-1;0-1;10;wages A",
        ),
        (REFERENCED, "000556", "556"),
        (REFERENCED, "2027-01\n", "Jan-27\n"),
    ] {
        for id in ["wages-1-b", "wages1"] {
            let mut harness = Harness::new();
            harness.pay_text(&add_titles("wages-1", table)).await;
            harness.pay_text(&add_titles("rent", "from,to,amount\n0-1,1-1,1\n")).await;
            let copy = add_titles(id, &table.replace(old_text, new_text));
            harness.repeated_lists = vec![format!("rent@{START_DATE}")];
            for _ in 0..2 {
                let result = harness.pay_text(&copy).await;
                let advice = "input.results.1.csv: --repeat-list \"wages-1@2027-01-10\"";
                assert!(result.contains(REPEAT_ERROR) && result.ends_with(advice), "{result}");
            }
            assert_eq!(harness.ledger.compute_paid_total(), 31);
            harness.repeated_lists = vec![format!("wages-1@{START_DATE}")];
            assert!(harness.pay_text(&copy).await.contains("settled"));
            harness.repeated_lists.clear();
            assert!(harness.pay_text(&copy).await.starts_with("earlier"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_date_after_the_lifetime_needs_the_name_of_the_latest_list() {
    let (mut harness, text) = (Harness::new(), add_titles("wages", REFERENCED));
    harness.pay_text(&text).await;
    for [earlier_date, date] in [[START_DATE, "2027-02-10"], ["2027-02-10", "2027-03-10"]] {
        advance_days(&harness, if earlier_date == START_DATE { 31 } else { 28 }).await;
        let copy = text.replace(START_DATE, date);
        assert!(harness.pay_text(&copy).await.contains(REPEAT_ERROR));
        harness.repeated_lists = vec![format!("wages@{earlier_date}")];
        assert_eq!(harness.pay_text(&copy).await, "settled settled");
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_cannot_be_repeats_do_not_stop_a_list() {
    let harness = Harness::new();
    let first = "from,to,amount,reference\n0-1,1-1,5,INV-1\n0-1,1-1,6,1001\n0-2,1-1,7,INV-7\n";
    harness.ledger.0.lock().set_frozen(2, true);
    assert!(harness.pay_text(&add_titles("first", first)).await.ends_with("account_frozen"));
    harness.ledger.0.lock().set_frozen(2, false);
    let second = "from,to,amount,reference\n0-1,1-1,5,INV-1\n0-1,1-1,5,INV-2\n0-1,1-1,6,1002\n0-2,1-1,7,INV-7\n";
    assert_eq!(
        harness.pay_text(&add_titles("second", second)).await,
        "earlier settled settled settled"
    );
    harness.pay_text(&add_titles("january", DERIVED)).await;
    advance_days(&harness, 31).await;
    let february = add_titles("february", DERIVED).replace(START_DATE, "2027-02-10");
    assert_eq!(harness.pay_text(&february).await, "settled settled");
}

#[tokio::test(start_paused = true)]
async fn the_results_of_0_5_0_count_for_the_day_on_which_they_were_written() {
    let (harness, path) = (Harness::new(), "input.results.csv");
    let results = "from,to,amount,remittance,line,status,code,height,index,wulan_reference\n0-1,1-1,10,wages A,4,unknown,,,,H1\n";
    fs::write(harness.get_path(path), results).unwrap();
    let noon: jiff::Zoned = jiff::civil::date(2027, 1, 10)
        .at(12, 0, 0, 0)
        .to_zoned(jiff::tz::TimeZone::system())
        .unwrap();
    fs::File::open(harness.get_path(path)).unwrap().set_modified(noon.timestamp().into()).unwrap();
    let result = harness.pay_text(&add_titles("wages-2", DERIVED)).await;
    assert!(result.ends_with("--repeat-list \"@2027-01-10\""), "{result}");
}

#[tokio::test(start_paused = true)]
async fn a_refused_edit_offers_its_added_rows_once() {
    for (table, keys) in [(DERIVED, &[][..]), (DERIVED, &[1, 0]), (REFERENCED, &[0])] {
        let harness = create_terminal(&Harness::new(), keys);
        let text = add_titles("wages", table) + "0-1,1-999999,40,x\n";
        harness.pay_text(&text).await;
        let appended = text.clone() + "0-1,1-1,100,y\n";
        let inserted = appended.replace("0-1,1-1,20,", "0-1,1-1,200,z\n0-1,1-1,20,");
        let other = create_terminal(&harness, keys);
        let pay_added_rows = async |machine: &Harness, edit: &str| {
            assert!(machine.pay_text(edit).await.ends_with("input.added.csv"));
            machine.pay_text(&machine.read_output("added.csv").unwrap()).await
        };
        assert_eq!(pay_added_rows(&other, &appended).await, "settled");
        let retyped = appended.replace(",100,y", ",100,Y");
        assert!(pay_added_rows(&other, &retyped).await.contains("already run with other rows"));
        // The first added row is paid, so the file of added rows is an edit too.
        assert!(pay_added_rows(&harness, &inserted).await.ends_with("input.added.csv"));
        assert_eq!(harness.pay_text(&harness.read_output("added.csv").unwrap()).await, "settled");
        let changed = appended.replace(",20,", ",21,");
        assert!(harness.pay_text(&changed).await.ends_with("further payments"));
        assert_eq!(harness.read_output("added.csv"), None);
        assert_eq!(harness.ledger.compute_paid_total(), 330);
    }
}

#[tokio::test(start_paused = true)]
async fn results_that_a_spreadsheet_has_made_unreadable_stop_a_related_list() {
    let (harness, table) = (Harness::new(), DERIVED.replace("wages B", "café"));
    harness.pay_text(&add_titles("wages", &table)).await;
    let results = harness.read_output("results.csv").unwrap().replace('\u{feff}', "");
    let latin_1_bytes = Vec::from_iter(results.chars().map(|symbol| symbol as u8));
    fs::write(harness.get_path("input.results.csv"), latin_1_bytes).unwrap();
    let result = harness.pay_text(&add_titles("wages-2", &table.replace(",10,", ",11,"))).await;
    assert!(result.contains("input.results.1.csv: line 3 is not UTF-8"), "{result}");
    assert_eq!(harness.ledger.compute_paid_total(), 30);
}

#[tokio::test(start_paused = true)]
async fn a_killed_run_stops_a_copy_under_another_id() {
    let (harness, text) = (Harness::new(), add_titles("wages", DERIVED));
    harness.ledger.0.lock().faults = [None, None, None, None, Some(Fault::LostRequest)].into();
    timeout(Duration::from_secs(1), harness.pay_text(&text)).await.unwrap_err();
    assert!(harness.pay_text(&add_titles("wages-2", DERIVED)).await.contains(REPEAT_ERROR));
    assert_eq!(harness.pay_text(&text).await, "earlier settled");
    assert_eq!(harness.read_output("results.2.csv"), None);
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_a_new_id_at_another_path_pays_nothing() {
    let [text, copy] = ["wages", "wages-2"].map(|id| add_titles(id, DERIVED));
    let keys = [&[0][..], &[1], &[1, 0]];
    let pairs = keys.into_iter().flat_map(|first| keys.map(|own| (first, own)));
    for (first_keys, copy_keys) in pairs.chain([(&[][..], &[][..])]) {
        let harness = create_terminal(&Harness::new(), first_keys);
        assert_eq!(harness.pay_text(&text).await, "settled settled");
        let (mut other, name) = (create_terminal(&harness, copy_keys), format!("@{START_DATE}"));
        let result = other.pay_text(&copy).await;
        assert!(result.ends_with(&format!("--repeat-list {name:?}")), "{result}");
        assert_eq!(harness.ledger.compute_paid_total(), 30);
        other.repeated_lists = vec![name];
        assert_eq!(other.pay_text(&copy).await, "settled settled");
    }
}

#[tokio::test(start_paused = true)]
async fn lists_with_equal_amounts_are_compared_under_the_first_tag_key_of_their_date() {
    let harness = create_terminal(&Harness::new(), &[0]);
    harness.pay_text(&add_titles("rent", &DERIVED.replace("wages", "rent"))).await;
    let result = create_terminal(&harness, &[1, 0]).pay_text(&add_titles("wages", DERIVED)).await;
    assert_eq!(result, "settled settled");
    create_terminal(&harness, &[0]).pay_text(&add_titles("wages-2", DERIVED)).await;
    assert_eq!(harness.ledger.compute_paid_total(), 60);
}

#[tokio::test(start_paused = true)]
async fn one_of_two_concurrent_copies_with_different_ids_is_paid() {
    let [text, copy] = ["wages", "wages-2"].map(|id| add_titles(id, DERIVED));
    for (first_keys, copy_keys) in [(&[][..], &[][..]), (&[0], &[1]), (&[0], &[1, 0])] {
        let harness = create_terminal(&Harness::new(), first_keys);
        let other = create_terminal(&harness, copy_keys);
        tokio::join!(harness.pay_text(&text), other.pay_text(&copy));
        assert_eq!(harness.ledger.compute_paid_total(), 30);
    }
}

/// Known issue B812: it equals the next day's list of the same standing orders.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy paid its rows again")]
async fn a_copy_with_a_new_id_and_a_new_date_pays_nothing() {
    let harness = Harness::new();
    assert_eq!(harness.pay_text(&add_titles("wages", DERIVED)).await, "settled settled");
    harness.pay_text(&add_titles("wages-2", DERIVED).replace(START_DATE, "2027-01-09")).await;
    assert_eq!(harness.ledger.compute_paid_total(), 30, "the copy paid its rows again");
}

/// Known issue B812: it equals another list of that day, with one equal payment.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy paid a row again")]
async fn an_edited_copy_with_a_new_id_at_another_path_pays_no_row_again() {
    let harness = Harness::new();
    assert_eq!(harness.pay_text(&add_titles("wages", DERIVED)).await, "settled settled");
    let copy = add_titles("wages-2", &DERIVED.replace(",20,", ",1,"));
    create_terminal(&harness, &[]).pay_text(&copy).await;
    assert!(harness.ledger.compute_paid_total() <= 31, "the copy paid a row again");
}

/// Pays `table`, and then its copy with a date after the lifetime at another path.
async fn refuse_late_copy(table: &str, keys: &[u16], is_pruned: bool) -> (Harness, String) {
    let (harness, text) = (create_terminal(&Harness::new(), keys), add_titles("wages", table));
    assert_eq!(harness.pay_text(&text).await, "settled settled");
    advance_days(&harness, 31).await;
    if is_pruned {
        let mut state = harness.ledger.0.lock();
        state.pruned_height = state.entries.len() as u64;
    }
    let (other, copy) = (create_terminal(&harness, keys), text.replace(START_DATE, "2027-02-10"));
    let result = other.pay_text(&copy).await;
    assert_eq!(harness.ledger.compute_paid_total(), 30, "the copy paid its rows again");
    assert!(result.ends_with("--repeat-list \"wages@2027-01-10\""), "{result}");
    (other, copy)
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_a_new_date_after_the_lifetime_pays_nothing_at_another_path() {
    for keys in [&[][..], &[0]] {
        let (mut other, copy) = refuse_late_copy(DERIVED, keys, false).await;
        other.repeated_lists = vec![format!("Wages@{START_DATE}")];
        assert_eq!(other.pay_text(&copy).await, "settled settled");
        other.repeated_lists.clear();
        assert_eq!(other.pay_text(&copy).await, "earlier earlier");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_pays_nothing_while_its_first_row_still_has_a_record() {
    for late_numbers in [&[1][..], &[1, 2]] {
        let harness = Harness::new();
        let text = add_titles("wages", &DERIVED.replace("0-1,1-1,20", "0-2,1-1,20"));
        let list = harness.parse_text(&text).unwrap();
        let declaration = Operation::DeclareList(list.get_declaration().unwrap().clone().into());
        harness.ledger.0.lock().execute_operation(declaration, "");
        let pay_rows = |is_late| {
            for row in list.get_rows() {
                let number = row.create_operation().get_payer().unwrap().number;
                if late_numbers.contains(&number) == is_late {
                    let mut state = harness.ledger.0.lock();
                    state.execute_operation(row.create_operation(), row.get_remittance());
                }
            }
        };
        pay_rows(false);
        advance_days(&harness, 6).await;
        pay_rows(true);
        let copy = text.replace(START_DATE, "2027-01-20");
        // The late rows have records in the first run of the copy, and none in its rerun.
        for day_count in [4, 5] {
            advance_days(&harness, day_count).await;
            let result = create_terminal(&harness, &[]).pay_text(&copy).await;
            assert_eq!(harness.ledger.compute_paid_total(), 30, "{late_numbers:?}");
            assert!(result.ends_with("--repeat-list \"wages@2027-01-10\""), "{result}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_was_interrupted_after_its_declaration_pays_nothing_in_a_late_rerun() {
    let (harness, text) = (Harness::new(), add_titles("wages", DERIVED));
    assert_eq!(harness.pay_text(&text).await, "settled settled");
    advance_days(&harness, 6).await;
    let (mut other, copy) =
        (create_terminal(&harness, &[]), text.replace(START_DATE, "2027-01-16"));
    let declaration = harness.parse_text(&copy).unwrap().get_declaration().unwrap().clone();
    harness.ledger.0.lock().execute_operation(Operation::DeclareList(declaration.into()), "");
    advance_days(&harness, 5).await;
    let result = other.pay_text(&copy).await;
    assert_eq!(harness.ledger.compute_paid_total(), 30);
    assert!(result.ends_with("--repeat-list \"wages@2027-01-10\""), "{result}");
    other.repeated_lists = vec![format!("wages@{START_DATE}")];
    assert_eq!(other.pay_text(&copy).await, "settled settled");
}

/// Known issue B812: nothing of the first run is left.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy paid its rows again")]
async fn a_late_copy_of_a_pruned_list_pays_nothing() {
    refuse_late_copy(DERIVED, &[], true).await;
}

/// Known issue B812: it equals a list with another id, which may reuse expired references.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy paid its rows again")]
async fn a_late_copy_with_own_references_pays_nothing() {
    refuse_late_copy(REFERENCED, &[], false).await;
}

/// Known issue B812: the replicas may not see the plain claim of an encrypted list.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy paid its rows again")]
async fn a_copy_with_a_new_id_pays_nothing_on_the_day_of_encryption() {
    let harness = Harness::new();
    assert_eq!(harness.pay_text(&add_titles("wages", DERIVED)).await, "settled settled");
    create_terminal(&harness, &[0]).pay_text(&add_titles("wages-2", DERIVED)).await;
    assert_eq!(harness.ledger.compute_paid_total(), 30, "the copy paid its rows again");
}

/// Pays one row without a declaration, as release 0.4.0 did, and then the list under encryption.
async fn finish_undeclared_list(is_own_replica_faulty: bool) {
    let (harness, text) = (Harness::new(), add_titles("wages", DERIVED));
    let row = harness.parse_text(&text).unwrap().get_rows()[0].clone();
    harness.ledger.0.lock().execute_operation(row.create_operation(), row.get_remittance());
    harness.ledger.0.lock().denies_plain_references = is_own_replica_faulty;
    create_terminal(&harness, &[0]).pay_text(&text).await;
    assert_eq!(harness.ledger.compute_paid_total(), 30, "each row must be paid once");
}

#[tokio::test(start_paused = true)]
async fn an_undeclared_list_keeps_its_plain_references_under_encryption() {
    finish_undeclared_list(false).await;
}

#[tokio::test(start_paused = true)]
async fn an_undeclared_list_keeps_its_plain_references_although_the_own_replica_lies() {
    finish_undeclared_list(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_list_stops_if_the_payments_before_encryption_are_pruned() {
    let (mut harness, text) =
        (create_terminal(&Harness::new(), &[0]), add_titles("wages", DERIVED));
    {
        let mut state = harness.ledger.0.lock();
        state.set_frozen(7, true);
        (state.pruned_height, state.has_archives) = (1, false);
    }
    let name = format!("@{START_DATE}");
    assert!(harness.pay_text(&text).await.ends_with(&format!("--repeat-list {name:?}")));
    harness.repeated_lists = vec![name];
    assert_eq!(harness.pay_text(&text).await, "settled settled");
    harness.repeated_lists.clear();
    assert_eq!(harness.pay_text(&text).await, "earlier earlier");
}
