//! The result of `qmix-lab trace`.

use std::collections::BTreeMap;
use std::fmt;

use qmix_protocol::MemberIndex;
use serde::Serialize;

use super::adversary::Strategy;
use super::audit::Audit;

/// The result of one coalition.
#[derive(Debug, Serialize)]
pub struct Attack {
    /// By group.
    pub members: Vec<Vec<MemberIndex>>,
    /// Layers of the cascade whose key is on none of the members' disks.
    pub hidden_layer_count: usize,
    pub batch_count: usize,
    /// The number of batches, or of slices if only one layer is hidden.
    pub anonymity_set_count: usize,
    pub tip_count: usize,
    /// The correct links of the best strategy.
    pub linked_count: usize,
    /// The mean of `linked_count` if each anonymity set's tips left in random order.
    pub chance_count: f64,
    /// Chance practically never links more.
    pub chance_limit: usize,
    pub linked_count_by_strategy: BTreeMap<Strategy, usize>,
    /// With f+1 members of every group all tips are linked; otherwise at most `chance_limit`.
    pub is_as_expected: bool,
}

#[derive(Debug, Serialize)]
pub struct Series {
    min_linked_count: usize,
    max_linked_count: usize,
    mean_linked_count: f64,
    mean_chance_count: f64,
    attacks: Vec<Attack>,
}

impl Series {
    pub fn new(attacks: Vec<Attack>) -> Self {
        let counts = attacks.iter().map(|attack| attack.linked_count);
        let chance_sum: f64 = attacks.iter().map(|attack| attack.chance_count).sum();
        Self {
            min_linked_count: counts.clone().min().unwrap_or(0),
            max_linked_count: counts.clone().max().unwrap_or(0),
            mean_linked_count: counts.sum::<usize>() as f64 / attacks.len() as f64,
            mean_chance_count: chance_sum / attacks.len() as f64,
            attacks,
        }
    }
}

impl fmt::Display for Series {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} coalitions linked {} to {}, mean {:.1}; chance {:.1}",
            self.attacks.len(),
            self.min_linked_count,
            self.max_linked_count,
            self.mean_linked_count,
            self.mean_chance_count
        )
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub passed: bool,
    violations: Vec<String>,
    /// The coalition of `--members`.
    #[serde(flatten)]
    attack: Attack,
    pairs: Series,
    triples: Series,
    /// All members of the other groups, and a pair in one.
    one_private_group: Series,
    #[serde(flatten)]
    audit: Audit,
}

impl Report {
    pub fn new(
        attack: Attack,
        pairs: Series,
        triples: Series,
        one_private_group: Series,
        audit: Audit,
    ) -> Self {
        let series = [&pairs, &triples, &one_private_group];
        let attacks = series.into_iter().flat_map(|series| &series.attacks).chain([&attack]);
        let describe = |Attack { members, linked_count, tip_count, chance_limit, .. }: &Attack| {
            let members = serde_json::json!(members);
            format!("{members} linked {linked_count} of {tip_count}; chance_limit {chance_limit}")
        };
        let failures = attacks.filter(|attack| !attack.is_as_expected).map(describe);
        let violations: Vec<_> = failures.chain(audit.list_violations()).collect();
        let passed = violations.is_empty();
        Self { passed, violations, attack, pairs, triples, one_private_group, audit }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Attack { members, linked_count, tip_count, batch_count, chance_count, .. } =
            &self.attack;
        writeln!(
            formatter,
            "members {} of every group: linked {linked_count} of {tip_count} tips in \
             {batch_count} batches; chance {chance_count:.1}",
            serde_json::json!(members[0])
        )?;
        writeln!(formatter, "every pair: {}", self.pairs)?;
        writeln!(formatter, "two whole groups and a pair: {}", self.one_private_group)?;
        writeln!(formatter, "every triple (control): {}", self.triples)?;
        writeln!(formatter, "{}", self.audit)?;
        self.violations.iter().try_for_each(|text| writeln!(formatter, "violation: {text}"))?;
        formatter.write_str(if self.passed { "PASSED" } else { "FAILED" })
    }
}
