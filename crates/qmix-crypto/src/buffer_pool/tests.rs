use super::*;

#[test]
fn pool_returns_a_released_buffer_of_equal_capacity() {
    let mut pool = BufferPool::new();
    pool.set_limit(10 * SIZE_CLASS_BYTES);
    let buffer = Vec::with_capacity(2 * SIZE_CLASS_BYTES);
    let address = buffer.as_ptr();
    pool.insert_buffer(buffer);
    assert_eq!(pool.remove_buffer(SIZE_CLASS_BYTES), None);
    let reused = pool.remove_buffer(2 * SIZE_CLASS_BYTES).unwrap();
    assert_eq!(reused.as_ptr(), address);
    assert_eq!(pool.retained_bytes, 0);
}

#[test]
fn pool_stays_within_its_limit_and_shrinks_with_it() {
    let mut pool = BufferPool::new();
    pool.set_limit(usize::MAX);
    for _ in 0..100 {
        pool.insert_buffer(Vec::with_capacity(MAX_RETAINED_BYTES / 64));
    }
    assert_eq!((pool.buffers.len(), pool.retained_bytes), (64, MAX_RETAINED_BYTES));
    pool.set_limit(MAX_RETAINED_BYTES / 64);
    assert_eq!(pool.buffers.len(), 1);
}
