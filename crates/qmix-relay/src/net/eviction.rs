//! The order in which a port at its cap closes connections. See `docs/floods.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

/// One site gets an IPv6 prefix of this length, and can use every address in it.
const IPV6_PREFIX_BITS: u32 = 48;

/// Identifies an item of an [`EvictionQueue`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ItemKey {
    /// Ascends with the time of insertion.
    index: u64,
    prefix: IpAddr,
}

/// Evicts the oldest item of the address prefix with the most items. A flood therefore displaces a
/// client with one item only if it has about as many prefixes as the queue has items. Items within
/// the quota of their prefix do not count.
pub struct EvictionQueue<Item> {
    items_by_prefix: BTreeMap<IpAddr, PrefixItems<Item>>,
    /// The rank of each prefix, in the order of eviction.
    ranks: BTreeSet<Rank>,
    item_count: usize,
    next_index: u64,
}

/// The number of items beyond the quota, and the oldest key.
type Rank = (Reverse<usize>, ItemKey);

struct PrefixItems<Item> {
    items: BTreeMap<ItemKey, Item>,
    quota: usize,
}

impl<Item> PrefixItems<Item> {
    fn compute_rank(&self) -> Option<Rank> {
        Some((Reverse(self.items.len().saturating_sub(self.quota)), *self.items.keys().next()?))
    }
}

/// Returns the quota of `address` in a port with `max_connection_count`: an equal part of half of
/// the port for each of `bridge_addresses`, and 0 for other addresses.
pub fn compute_bridge_quota(
    bridge_addresses: &BTreeSet<IpAddr>,
    max_connection_count: usize,
    address: IpAddr,
) -> usize {
    let prefix = extract_prefix(address);
    let matches = bridge_addresses.iter().filter(|&&bridge| extract_prefix(bridge) == prefix);
    max_connection_count / 2 * matches.count() / bridge_addresses.len().max(1)
}

/// Returns the part of `address` that one client cannot vary.
pub fn extract_prefix(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => {
            IpAddr::V6((address.to_bits() & !(u128::MAX >> IPV6_PREFIX_BITS)).into())
        }
        address => address,
    }
}

impl<Item> EvictionQueue<Item> {
    pub fn new() -> Self {
        let (items_by_prefix, ranks) = Default::default();
        Self { items_by_prefix, ranks, item_count: 0, next_index: 0 }
    }

    pub fn count_items(&self) -> usize {
        self.item_count
    }

    /// `quota` replaces that of the address's prefix. `build_item` gets the key with which
    /// [`Self::remove_item`] finds its result.
    pub fn insert_item(
        &mut self,
        address: IpAddr,
        quota: usize,
        build_item: impl FnOnce(ItemKey) -> Item,
    ) {
        let key = ItemKey { index: self.next_index, prefix: extract_prefix(address) };
        self.next_index += 1;
        self.update_prefix(key.prefix, |entry| {
            entry.quota = quota;
            entry.items.insert(key, build_item(key))
        });
    }

    pub fn remove_item(&mut self, key: ItemKey) -> Option<Item> {
        self.update_prefix(key.prefix, |entry| entry.items.remove(&key))
    }

    /// Takes linear time.
    pub fn remove_matching_items(&mut self, is_match: impl Fn(&Item) -> bool) {
        let items = self.items_by_prefix.values().flat_map(|entry| &entry.items);
        let keys: Vec<_> = items.filter(|(_, item)| is_match(item)).map(|(&key, _)| key).collect();
        for key in keys {
            self.remove_item(key);
        }
    }

    /// Removes the first item in the order of eviction for which `is_evictable` holds.
    pub fn evict_item(&mut self, is_evictable: impl Fn(&Item) -> bool) -> Option<Item> {
        let mut items =
            self.ranks.iter().flat_map(|(_, key)| &self.items_by_prefix[&key.prefix].items);
        let (&key, _) = items.find(|(_, item)| is_evictable(item))?;
        self.remove_item(key)
    }

    fn update_prefix<Output>(
        &mut self,
        prefix: IpAddr,
        update: impl FnOnce(&mut PrefixItems<Item>) -> Output,
    ) -> Output {
        let empty = PrefixItems { items: BTreeMap::new(), quota: 0 };
        let mut entry = self.items_by_prefix.remove(&prefix).unwrap_or(empty);
        if let Some(rank) = entry.compute_rank() {
            self.ranks.remove(&rank);
            self.item_count -= entry.items.len();
        }
        let output = update(&mut entry);
        if let Some(rank) = entry.compute_rank() {
            self.ranks.insert(rank);
            self.item_count += entry.items.len();
            self.items_by_prefix.insert(prefix, entry);
        }
        output
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_prefix_loses_its_oldest_evictable_item() {
        let addresses = [
            "2001:db8:1::1",
            "192.0.2.1",
            "::ffff:192.0.2.1",
            "2001:db8:2:1::1",
            "2001:db8:2:2::1",
            "2001:db8:2:3::1",
            "192.0.2.2",
        ];
        let mut queue = EvictionQueue::new();
        for (index, address) in addresses.iter().enumerate() {
            queue.insert_item(address.parse().unwrap(), 0, |_| index);
        }
        let indexes = Vec::from_iter(std::iter::from_fn(|| queue.evict_item(|&index| index != 3)));
        assert_eq!((indexes, queue.count_items()), (vec![4, 1, 5, 0, 2, 6], 1));
        queue.remove_matching_items(|&index| index == 3);
        assert!(queue.ranks.is_empty() && queue.items_by_prefix.is_empty());
    }

    #[test]
    fn bridge_keeps_its_quota_under_a_flood_and_takes_no_more() {
        let [bridge, other_bridge] = [[192, 0, 2, 1], [192, 0, 2, 2]].map(IpAddr::from);
        let flood = (0..200).map(|index| IpAddr::from([198, 51, 100, index]));
        let count_bridge_items = |bridges: BTreeSet<IpAddr>| {
            let mut queue = EvictionQueue::new();
            for address in [bridge; 40].into_iter().chain(flood.clone()) {
                if queue.count_items() == 40 {
                    queue.evict_item(|_| true);
                }
                queue.insert_item(address, compute_bridge_quota(&bridges, 40, address), |_| ());
            }
            queue.items_by_prefix.get(&bridge).map_or(0, |entry| entry.items.len())
        };
        assert_eq!(count_bridge_items([bridge].into()), 20);
        assert_eq!(count_bridge_items([bridge, other_bridge].into()), 10);
        assert_eq!(count_bridge_items([other_bridge].into()), 0);
    }
}
