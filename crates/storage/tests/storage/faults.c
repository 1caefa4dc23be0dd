/* Preloaded by faults.rs. Sidecar files select the faults of the file PATH:
   PATH.unreadable holds the offset of a sector whose reads fail with EIO.
   PATH.medium receives each write, so it is what remains of PATH after an eviction. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static FILE *open_sidecar(int descriptor, const char *suffix) {
  char link[64], path[4200] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, 4096) > 0 ? fopen(strcat(path, suffix), "r+") : NULL;
}

static ssize_t limit_length(int descriptor, long offset, long length) {
  FILE *sidecar = open_sidecar(descriptor, ".unreadable");
  if (!sidecar) return length;
  long sector;
  int field_count = fscanf(sidecar, "%ld", &sector);
  fclose(sidecar);
  if (field_count != 1 || offset >= sector + 512 || offset + length <= sector) return length;
  errno = EIO;
  return offset < sector ? sector - offset : -1;
}

ssize_t read(int descriptor, void *buffer, size_t length) {
  ssize_t limit = limit_length(descriptor, lseek(descriptor, 0, SEEK_CUR), length);
  return limit < 0 ? -1 : syscall(SYS_read, descriptor, buffer, limit);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  ssize_t limit = limit_length(descriptor, offset, length);
  return limit < 0 ? -1 : syscall(SYS_pread64, descriptor, buffer, limit, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
  FILE *sidecar = open_sidecar(descriptor, ".medium");
  if (sidecar) {
    syscall(SYS_pwrite64, fileno(sidecar), buffer, length, offset);
    fclose(sidecar);
  }
  return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}
