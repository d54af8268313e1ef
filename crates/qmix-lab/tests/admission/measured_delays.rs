//! The rate follows the links' delays, whatever two members of each group claim.

use qmix_lab::simulator::Specification;

use super::super::format_fault;
use super::{derive_rate, run_with_history};

/// Returns the lowest and the typical rate of a quiet run on 1,000 Mbit/s.
fn measure_rates(delay_ms: &str, kinds: &[&str]) -> [u32; 2] {
    let faults = kinds.iter().map(|kind| format_fault(kind, "[1, 2]", "at_seconds = 0"));
    let text = format!(
        "name = 'test'\nseed = 1\nduration_seconds = 24\ntraffic.rate = [[0, 200]]\n\
         network = {{ delay_ms = {delay_ms}, bandwidth_mbit = 1000 }}\n{}",
        String::from_iter(faults)
    );
    let specification = Specification { scale: 200.try_into().unwrap(), ..Default::default() };
    let (report, _) = run_with_history(&text, specification);
    assert!(report.passed && report.tips.saved == report.tips.offered, "{report}");
    [report.measurements.min_admission_rate, report.measurements.admission_rate]
}

#[test]
fn cheaters_that_feign_slowness_and_stall_do_not_lower_the_rate_of_short_links() {
    let expected = derive_rate(1000) as u32 / 200 * 200;
    assert_eq!(measure_rates("[50, 300]", &["feign_slow", "stall"]), [expected; 2]);
}

#[test]
fn cheaters_that_feign_short_links_do_not_change_the_rate_of_long_ones() {
    assert_eq!(measure_rates("[300, 300]", &["feign_fast"]), [2000; 2]);
}
