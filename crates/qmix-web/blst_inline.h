/* build.js includes this in each C file. It specializes blst's portable field arithmetic for its constant
 * lengths, which makes a pairing a fifth faster. The declarations match blst's src/no_asm.h. */

#define QMIX_INLINE static __attribute__((always_inline, unused))

QMIX_INLINE void mul_mont_n(unsigned *, const unsigned *, const unsigned *, const unsigned *, unsigned, __SIZE_TYPE__);
QMIX_INLINE void add_mod_n(unsigned *, const unsigned *, const unsigned *, const unsigned *, __SIZE_TYPE__);
QMIX_INLINE void sub_mod_n(unsigned *, const unsigned *, const unsigned *, const unsigned *, __SIZE_TYPE__);
