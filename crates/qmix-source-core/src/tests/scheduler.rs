//! An open page. The default slot interval is 1,250 ms.

use std::time::Duration;

use qmix_crypto::TipId;
use qmix_protocol::Time;
use qmix_protocol::directory::CascadeState;

use super::driver::Driver;
use super::group::{Behavior, MAILBOX};
use crate::{
    CoverMode, Job, JobOutcome, SchedulerAction, SchedulerCore, SchedulerEvent, SendError,
    SlotContent, SourceCore, Submission, Thread, TipState, TracingRisk,
};

pub const TIP_ID: TipId = TipId([1; 16]);

pub struct Page {
    pub driver: Driver<JobOutcome<()>>,
    pub core: SchedulerCore<()>,
    /// The start of each packet's task, and whether its content had waited in the scheduler.
    packets: Vec<(Time, bool)>,
}

impl Page {
    fn open(cover_mode: CoverMode) -> Self {
        Self::open_with(Driver::new(0, &[]), cover_mode)
    }

    pub fn open_with(mut driver: Driver<JobOutcome<()>>, cover_mode: CoverMode) -> Self {
        let mut core = SchedulerCore::new(driver.create_rng(), driver.source.clone(), cover_mode);
        core.handle_event(driver.now, SchedulerEvent::Start);
        Self { driver, core, packets: Vec::new() }
    }

    pub fn add_tip(&mut self, text_bytes: usize) {
        self.add_thread_tip(text_bytes, None);
    }

    pub fn add_thread_tip(&mut self, text_bytes: usize, thread: Option<Thread>) {
        let (rng, source) = (&mut self.driver.create_rng(), &self.driver.source);
        let tip =
            source.create_long_tip(TIP_ID, MAILBOX.into(), "a".repeat(text_bytes), thread, true);
        let mut submission = self.core.create_submission(tip.unwrap(), true, &[]);
        source.prepare_for_storage(rng, &mut submission, true).unwrap();
        let job = Job::new((), [1; 16], true, submission);
        self.core.handle_event(self.driver.now, SchedulerEvent::TipStored(job));
    }

    pub fn run_for(&mut self, milliseconds: u64) {
        let end_time = self.driver.now + Duration::from_millis(milliseconds);
        while self.driver.now < end_time {
            let outcome = self.driver.run_until(self.core.poll_timeout().unwrap().min(end_time));
            let event = outcome.map_or(SchedulerEvent::Timeout, SchedulerEvent::JobFinished);
            self.core.handle_event(self.driver.now, event);
            while let Some(action) = self.core.poll_action() {
                let SchedulerAction::SendPacket { content, preferred_cascade } = action else {
                    panic!("no member refuses a handshake, and no other process runs");
                };
                self.packets.push((self.driver.now, matches!(content, SlotContent::Job(_))));
                let job = match content {
                    SlotContent::Job(job) => *job,
                    _ => Job::new((), [0; 16], true, Submission::new_cover()),
                };
                let task = self.core.start_job(self.driver.create_rng(), job, preferred_cascade);
                self.driver.add_task(task);
            }
        }
    }

    /// Returns the number of packets that each cascade saves in that time.
    fn count_packets_for(&mut self, milliseconds: u64) -> Vec<usize> {
        self.driver.iter_groups_mut().for_each(|group| group.included.clear());
        self.run_for(milliseconds);
        self.driver.iter_groups_mut().map(|group| group.included.len()).collect()
    }

    pub fn get_tip_state(&self) -> TipState {
        self.core.get_status(self.driver.now).tips[0].state.clone()
    }

    fn list_tip_times(&self) -> Vec<Time> {
        self.packets.iter().filter(|(_, has_waited)| *has_waited).map(|(time, _)| *time).collect()
    }
}

#[test]
fn parts_of_a_tip_take_the_slots_of_cover_and_keep_a_gap() {
    let mut page = Page::open(CoverMode::Directory);
    page.run_for(3000);
    page.add_tip(5000);
    page.run_for(57_000);
    assert_eq!(page.get_tip_state(), TipState::Saved);
    assert!(page.packets.len() > 40);
    for pair in page.packets.windows(2) {
        assert!((1125..=1375).contains(&pair[1].0.since(pair[0].0).as_millis()), "{pair:?}");
    }
    let tip_times = page.list_tip_times();
    assert_eq!(tip_times.len(), 3);
    assert!(tip_times.windows(2).all(|pair| pair[1].since(pair[0]) > Duration::from_millis(2500)));
}

#[test]
fn without_cover_a_tip_leaves_at_once_and_nothing_else_does() {
    let mut page = Page::open(CoverMode::Off);
    page.run_for(60_000);
    page.add_tip(10);
    let add_time = page.driver.now;
    page.run_for(60_000);
    assert_eq!((page.get_tip_state(), page.packets), (TipState::Saved, vec![(add_time, true)]));
}

#[test]
fn tip_that_is_discarded_in_its_slot_is_replaced_by_cover() {
    let mut page = Page::open(CoverMode::Off);
    page.add_tip(10);
    page.run_for(250);
    assert!(page.core.discard_tip(TIP_ID, 0));
    page.run_for(1000);
    assert_eq!(page.driver.group.included.len(), 1);
    assert_eq!(page.core.get_status(page.driver.now).saved_cover_count, 1);
}

#[test]
fn tip_cannot_be_discarded_once_it_has_a_packet() {
    let mut page = Page::open(CoverMode::Off);
    page.add_tip(10);
    page.run_for(310);
    assert!(!page.core.discard_tip(TIP_ID, 0));
    assert_eq!(page.get_tip_state(), TipState::Pending);
}

#[test]
fn overload_slows_the_page_and_holds_a_long_tip_until_its_user_accepts_the_risk() {
    let mut page = Page::open(CoverMode::Directory);
    page.driver.group.default_behavior = Behavior::Overloaded;
    page.run_for(5000);
    page.add_tip(3000);
    page.run_for(60_000);
    assert!(page.packets.len() < 10 && page.list_tip_times().is_empty());
    assert_eq!(page.get_tip_state(), TipState::Traceable(TracingRisk::Overload));
    assert!(page.core.accept_tracing_risk(TIP_ID));
    page.run_for(400_000);
    assert_eq!(page.get_tip_state(), TipState::Saved);
}

#[test]
fn page_skips_slots_while_its_link_answers_nothing() {
    let mut page = Page::open(CoverMode::Directory);
    page.driver.group.default_behavior = Behavior::Silent;
    page.run_for(7000);
    // The first check asks three members by 1.5 s, and all are overdue at 3 s, before the fourth slot.
    assert_eq!(page.packets.len(), 3);
    let status = page.core.get_status(page.driver.now);
    assert_eq!(status.tracing_risk, Some(TracingRisk::SlowLink));
}

#[test]
fn page_sends_to_each_of_up_to_four_open_cascades() {
    let mut page = Page::open_with(Driver::with_reserves(0, 6, &[1, 4]), CoverMode::Directory);
    for open_ids in [&[1, 4][..], &[0, 1, 3, 4], &[0, 3]] {
        page.driver.set_open_set(open_ids, None);
        page.run_for(4000);
        for (id, count) in (0..).zip(page.count_packets_for(6250)) {
            assert!(if open_ids.contains(&id) { (4..=6).contains(&count) } else { count == 0 });
        }
    }
    page.driver.set_open_set(&[0, 1, 2, 3, 4], None);
    page.add_tip(3000);
    page.run_for(4000);
    assert_eq!(page.get_tip_state(), TipState::Traceable(TracingRisk::SeveralCascades));
    assert!((4..=6).contains(&page.count_packets_for(6250).iter().sum::<usize>()));
}

#[test]
fn at_a_longer_interval_a_page_sends_one_packet_and_holds_a_tip_in_parts() {
    let mut page = Page::open_with(Driver::with_reserves(0, 3, &[0, 1]), CoverMode::Directory);
    page.driver.set_open_set(&[0, 1], Some(20_000));
    page.add_tip(3000);
    page.run_for(5000);
    assert!((4..=6).contains(&page.count_packets_for(100_000).iter().sum::<usize>()));
    assert!(!page.core.send_tip_now(page.driver.now, TIP_ID));

    // Other pages keep the long interval until their next slots.
    page.driver.set_open_set(&[0, 1], None);
    page.run_for(44_000);
    assert_eq!(page.get_tip_state(), TipState::Traceable(TracingRisk::LongInterval));
    assert_eq!(page.core.get_status(page.driver.now).tips[0].progress.0, 0);
    page.run_for(90_000);
    assert_eq!(page.get_tip_state(), TipState::Saved);
}

#[test]
fn new_page_sends_one_packet_to_a_random_cascade_before_it_follows_a_long_interval() {
    let mut counts = [0; 6];
    for seed in 0..30 {
        let mut driver = Driver::with_reserves(seed, 6, &[0, 1, 2, 3, 4, 5]);
        driver.set_open_set(&[0, 1, 2, 3, 4, 5], Some(120_000));
        let mut directory = (*driver.source.get_directory()).clone();
        directory.cascades[..2].iter_mut().for_each(|item| item.state = CascadeState::Active);
        driver.source = SourceCore::new(directory.into(), false);
        // The hedge then takes longer than a slot.
        let faults = [Behavior::Silent; 2];
        driver.iter_groups_mut().for_each(|group| group.faults.extend(faults));
        let mut page = Page::open_with(driver, CoverMode::Directory);
        let page_counts = page.count_packets_for(100_000);
        assert_eq!(page.packets.len(), 1, "seed {seed}");
        counts.iter_mut().zip(page_counts).for_each(|(total, count)| *total += count);
    }
    assert!(counts.iter().all(|count| (1..=10).contains(count)), "{counts:?}");
}

#[test]
fn new_page_that_is_refused_without_an_open_set_backs_off() {
    let mut driver = Driver::with_reserves(0, 3, &[]);
    driver.iter_groups_mut().for_each(|group| group.open_set = None);
    let mut page = Page::open_with(driver, CoverMode::Directory);
    page.run_for(100_000);
    assert_eq!(page.packets.len(), 3, "{:?}", page.packets);
    page.driver.set_open_set(&[0, 1, 2], None);
    assert!(page.count_packets_for(300_000).iter().all(|&count| count > 10));
}

#[test]
fn new_page_continues_after_its_first_cover_cannot_be_created() {
    let mut page = Page::open_with(Driver::with_reserves(0, 3, &[0, 1]), CoverMode::Directory);
    let slot_time = page.core.poll_timeout().unwrap();
    page.driver.run_until(slot_time);
    page.core.handle_event(slot_time, SchedulerEvent::Timeout);
    assert!(matches!(page.core.poll_action(), Some(SchedulerAction::SendPacket { .. })));
    let error = SendError::Outbox(std::io::Error::other("the disk is full").into());
    page.core.handle_event(slot_time, SchedulerEvent::CoverNotCreated(error));
    page.add_tip(10);
    page.run_for(5000);
    assert_eq!(page.get_tip_state(), TipState::Saved);
}

#[test]
fn tip_waits_for_its_slot_unless_its_user_sends_it_at_once() {
    let mut page = Page::open_with(Driver::with_reserves(0, 3, &[0, 1]), CoverMode::Directory);
    page.driver.set_open_set(&[0, 1], Some(120_000));
    page.run_for(5000);
    page.add_tip(10);
    page.run_for(5000);
    let slot_time = page.core.poll_timeout();
    assert!(page.core.get_status(page.driver.now).next_tip_seconds > Some(90.0));
    assert_eq!(page.get_tip_state(), TipState::Queued);
    assert!(page.core.send_tip_now(page.driver.now, TIP_ID));
    page.run_for(1);
    page.run_for(1000);
    assert_eq!((page.get_tip_state(), page.core.poll_timeout()), (TipState::Saved, slot_time));
}
