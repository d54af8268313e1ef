/* Preloaded into qmix. A read fails like that of a bad sector if its bytes have UNREADABLE_TEXT. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    const char *text = getenv("UNREADABLE_TEXT");
    ssize_t byte_count = syscall(SYS_pread64, descriptor, buffer, size, offset);
    if (byte_count > 0 && memmem(buffer, byte_count, text, strlen(text))) {
        errno = EIO;
        return -1;
    }
    return byte_count;
}
