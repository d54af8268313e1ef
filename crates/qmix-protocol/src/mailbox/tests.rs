use std::sync::Arc;

use bytes::Bytes;
use qmix_crypto::{BUCKET_ENTRY_BYTES, Digest, IdentitySecret, aggregate_bls};

use super::{
    BucketTable, FeedCode, PAGE_ENTRY_COUNT, Page, PageError, PartDecoder, PartShard,
    compute_bucket_root,
};
use crate::blob::Blob;
use crate::certificate::{BatchCertificate, BatchPosition, BatchStatement};
use crate::committee::{Certificate, Committee, MultiSignature};
use crate::ids::{BatchNumber, BucketIndex, CascadeId, Epoch, GroupIndex, MemberIndex, MemberSet};

const BATCH: BatchNumber = BatchNumber(5);

struct CertifiedOutput {
    committee: Arc<Committee>,
    bytes: Bytes,
    table: BucketTable,
    certificate: BatchCertificate,
}

fn build_entries(bucket: u32, entry_count: usize) -> Vec<u8> {
    let build_entry = |index| {
        let mut entry = [bucket.to_be_bytes(), u32::to_be_bytes(index)].concat();
        entry.resize(BUCKET_ENTRY_BYTES, 0);
        entry
    };
    (0..entry_count as u32).flat_map(build_entry).collect()
}

impl CertifiedOutput {
    fn new(entry_counts: &[(u32, usize)], signer_count: usize) -> Self {
        let bytes: Bytes =
            entry_counts.iter().flat_map(|&(bucket, count)| build_entries(bucket, count)).collect();
        let output = Blob::split(bytes.clone(), 64 * BUCKET_ENTRY_BYTES);
        let secrets = [0, 1, 2, 3].map(|index| IdentitySecret::from_seed([index; 32]));
        let identities = secrets.iter().map(IdentitySecret::get_public).collect();
        let committee = Committee::new(Digest::default(), CascadeId(0), GroupIndex(2), identities);
        let committee = Arc::new(committee.unwrap());
        let statement = BatchStatement {
            position: BatchPosition { number: BATCH, epoch: Epoch(0), is_last_of_epoch: false },
            packet_count: (bytes.len() / BUCKET_ENTRY_BYTES) as u32,
            output_digest: output.compute_digest(),
            hashes_digest: Digest::default(),
            ledger_digest: Digest::default(),
            directory_version: 1,
            bucket_root: Some(compute_bucket_root(&output)),
        };
        let sign = |secret: &IdentitySecret| secret.sign_bls(&committee.hash_statement(&statement));
        let signatures: Vec<_> = secrets[..signer_count].iter().map(sign).collect();
        let signature = aggregate_bls(&signatures).unwrap();
        let signature = MultiSignature { signers: MemberSet::all(signer_count), signature };
        let table = BucketTable::build(&output);
        Self { committee, bytes, table, certificate: Certificate { statement, signature } }
    }

    fn get_page(&self, bucket: u32, page_index: u32) -> Option<Page> {
        let location = self.table.locate_page(BucketIndex(bucket), page_index)?;
        let range = location.byte_range.start as usize..location.byte_range.end as usize;
        Some(self.table.build_page(&location, self.certificate.clone(), self.bytes.slice(range)))
    }

    fn verify_page(&self, page: Page, bucket: u32, page_index: u32) -> Result<u32, PageError> {
        let page = page.verify(&self.committee, BucketIndex(bucket), BATCH, page_index)?;
        Ok(page.page_count())
    }
}

#[test]
fn verified_pages_add_up_to_each_bucket() {
    let full_page = PAGE_ENTRY_COUNT;
    let layouts: [&[(u32, usize)]; 4] = [
        &[],
        &[(0, 1), (1, full_page), (3, 2 * full_page + 1)],
        &[(2, full_page + 1), (u32::MAX, 3)],
        &[(u32::MAX - 1, 1)],
    ];
    for entry_counts in layouts {
        let output = CertifiedOutput::new(entry_counts, 3);
        for bucket in [0, 1, 2, 3, 4, u32::MAX - 1, u32::MAX] {
            let pages: Vec<_> = (0..).map_while(|index| output.get_page(bucket, index)).collect();
            let mut entries = Vec::new();
            for (page_index, page) in (0..).zip(&pages) {
                let page_count = output.verify_page(page.clone(), bucket, page_index);
                assert_eq!(page_count, Ok(pages.len() as u32));
                entries.extend_from_slice(&page.entries);
            }
            let count = entry_counts.iter().find(|item| item.0 == bucket).map_or(0, |item| item.1);
            assert!(!pages.is_empty() && entries == build_entries(bucket, count), "{bucket}");
        }
    }
}

#[test]
fn no_other_page_passes_for_a_nonempty_one() {
    let output = CertifiedOutput::new(&[(1, 2), (3, PAGE_ENTRY_COUNT + 1), (4, 1)], 3);
    for (bucket, page_index) in [(0, 0), (1, 0), (2, 0), (3, 1), (4, 0), (5, 0)] {
        let page = output.get_page(bucket, page_index).unwrap();
        assert!(output.verify_page(page.clone(), 3, 0).is_err());
        assert!(output.verify_page(Page { entries: Bytes::new(), ..page }, 3, 0).is_err());
    }
}

#[test]
fn changed_pages_are_rejected() {
    let output = CertifiedOutput::new(&[(1, 2), (3, PAGE_ENTRY_COUNT + 1)], 3);
    let check_change = |bucket, change: fn(&mut Page), expected_error| {
        let mut page = output.get_page(bucket, 0).unwrap();
        change(&mut page);
        assert_eq!(output.verify_page(page, bucket, 0), Err(expected_error));
    };
    check_change(
        1,
        |page| page.entries.truncate(BUCKET_ENTRY_BYTES),
        PageError::WrongEntries(BATCH),
    );
    check_change(
        2,
        |page| page.entries = build_entries(2, 1).into(),
        PageError::WrongEntries(BATCH),
    );
    check_change(3, |page| page.header.page_count = 1, PageError::InvalidProof(BATCH));
    check_change(2, |page| page.header.last_covered_bucket.0 = 3, PageError::InvalidProof(BATCH));
    check_change(
        1,
        |page| page.certificate.statement.bucket_root = None,
        PageError::InvalidProof(BATCH),
    );
    check_change(
        1,
        |page| page.certificate.statement.position.epoch = Epoch(1),
        PageError::InvalidCertificate(BATCH),
    );
    check_change(
        1,
        |page| page.certificate.statement.position.number = BatchNumber(4),
        PageError::WrongBatch { actual: BatchNumber(4), expected: BATCH },
    );
}

#[test]
fn certificate_without_a_quorum_is_rejected() {
    let output = CertifiedOutput::new(&[(1, 1)], 2);
    let result = output.verify_page(output.get_page(1, 0).unwrap(), 1, 0);
    assert_eq!(result, Err(PageError::InvalidCertificate(BATCH)));
}

/// Passes the shards of `pages` from each member to a decoder, after `alter`. Returns the number of
/// shards after which it had the pages, and the members that it found to be faulty.
fn decode_part(
    output: &CertifiedOutput,
    code: FeedCode,
    pages: &[Page],
    alter: impl Fn(MemberIndex, &mut PartShard),
) -> Option<(usize, MemberSet)> {
    let (committee, mut decoder) =
        (&output.committee, PartDecoder::new(BucketIndex(0), code, (BATCH, 0)));
    let index = committee.members().iter().position(|member| {
        let mut shard = PartShard::encode(committee, code, member, 0, pages.to_vec()).unwrap();
        alter(member, &mut shard);
        let Some(decoded) = decoder.insert_shard(committee, member, shard) else { return false };
        assert!(decoded.iter().map(|page| page.page()).eq(pages));
        true
    });
    index.map(|index| (index + 1, decoder.get_faulty_members()))
}

#[test]
fn part_decodes_from_k_right_shards_and_names_the_member_with_a_wrong_one() {
    let output = CertifiedOutput::new(&[(0, PAGE_ENTRY_COUNT + 1)], 3);
    let pages = [0, 1].map(|index| output.get_page(0, index).unwrap());
    let alterations: [fn(&mut PartShard); 6] = [
        |item| item.shard = item.shard.iter().map(|byte| !byte).collect(),
        |item| item.shard.truncate(64),
        |item| item.summary.length = u32::MAX,
        |item| item.part_index = 1,
        |item| item.certificate.statement.packet_count += 1,
        |item| item.certificate.statement.position.number = BATCH.next(),
    ];
    for (code, count) in [(FeedCode::Copies, 1), (FeedCode::Shards, 2)] {
        let result = decode_part(&output, code, &pages[..count], |_, _| {});
        assert_eq!(result, Some((count, MemberSet::EMPTY)));
        for alteration in alterations {
            let alter = |member, item: &mut PartShard| {
                if member == MemberIndex(0) {
                    alteration(item);
                }
            };
            let result = decode_part(&output, code, &pages[..count], alter);
            assert_eq!(result, Some((count + 1, MemberSet::of(MemberIndex(0)))));
        }
    }
}

#[test]
fn part_with_an_altered_or_missing_page_is_refused_even_from_all_members() {
    let output = CertifiedOutput::new(&[(0, PAGE_ENTRY_COUNT + 1)], 3);
    let [first, last] = [0, 1].map(|index| output.get_page(0, index).unwrap());
    let alter_page = |page: &Page| Page { entries: build_entries(0, 2).into(), ..page.clone() };
    for (code, pages) in [
        (FeedCode::Copies, vec![alter_page(&first)]),
        (FeedCode::Copies, vec![last.clone()]),
        (FeedCode::Shards, vec![first.clone()]),
        (FeedCode::Shards, vec![last.clone()]),
        (FeedCode::Shards, vec![first, alter_page(&last)]),
    ] {
        assert_eq!(decode_part(&output, code, &pages, |_, _| {}), None);
    }
}
