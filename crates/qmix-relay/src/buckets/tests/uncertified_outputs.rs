//! Outputs whose certificate never arrives, as after the removal of their cascade.

use qmix_protocol::BatchNumber;
use tokio::time::sleep;

use super::harness::Group;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uncertified_last_output_does_not_keep_a_store_recovering() {
    let mut group = Group::prepare(1).start_with_two_batches().await;
    let (output, _) = group.build_batch(&[]);
    group.get_store(0).store_output(BatchNumber(3), &output).unwrap();
    group.stop_store(0).await;
    group.start_store(0);
    // A batch that the store lacks is late after half of this.
    sleep(group.limits.refill_interval).await;
    group.wait_until_complete(0, 2).await;
}
