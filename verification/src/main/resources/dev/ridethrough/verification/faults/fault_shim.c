/*
 * Preloaded into every process of a fault run.
 *
 * It gives each process its own loopback source address, so that packet filters can tell the nodes
 * apart. In the one process that the control file names, it also shifts the wall clock, delays
 * syncs, and fails writes to regular files with ENOSPC.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

/* Written by ProcessFaults.java, in native byte order. */
struct control {
  int64_t pid;
  int64_t clock_offset_seconds;
  int64_t disk_full;
  int64_t sync_delay_millis;
  int64_t took_effect;
};

static volatile struct control *control;
static pid_t own_pid;

/* Resolved on first use, because other libraries' constructors may run before this one's. */
#define NEXT(name) ({ \
  static __typeof__(name) *next; \
  if (!next) next = dlsym(RTLD_NEXT, #name); \
  next; \
})

__attribute__((constructor)) static void map_control_file(void) {
  const char *path = getenv("FAULT_CONTROL_FILE");
  int descriptor = path ? open(path, O_RDWR) : -1;
  if (descriptor >= 0) {
    void *mapping = mmap(NULL, sizeof(struct control), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    control = mapping == MAP_FAILED ? NULL : mapping;
    close(descriptor);
  }
  own_pid = getpid();
}

static int is_target(void) { return control && control->pid == own_pid; }

static int fail_write(int descriptor) {
  struct stat status;
  if (is_target() && control->disk_full && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) {
    control->took_effect = 1;
    errno = ENOSPC;
    return 1;
  }
  return 0;
}

static void delay_sync(void) {
  int64_t millis = is_target() ? control->sync_delay_millis : 0;
  if (millis) {
    control->took_effect = 1;
    struct timespec delay = {.tv_sec = millis / 1000, .tv_nsec = millis % 1000 * 1000000};
    while (nanosleep(&delay, &delay) && errno == EINTR) {}
  }
}

int fsync(int descriptor) {
  delay_sync();
  return NEXT(fsync)(descriptor);
}

int fdatasync(int descriptor) {
  delay_sync();
  return NEXT(fdatasync)(descriptor);
}

int msync(void *address, size_t size, int flags) {
  delay_sync();
  return NEXT(msync)(address, size, flags);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = NEXT(clock_gettime)(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME && is_target() && control->clock_offset_seconds) {
    control->took_effect = 1;
    time->tv_sec += control->clock_offset_seconds;
  }
  return result;
}

ssize_t write(int descriptor, const void *data, size_t size) {
  return fail_write(descriptor) ? -1 : NEXT(write)(descriptor, data, size);
}

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
  return fail_write(descriptor) ? -1 : NEXT(writev)(descriptor, parts, count);
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
  return fail_write(descriptor) ? -1 : NEXT(pwrite64)(descriptor, data, size, offset);
}

/* The source address is 127.64.0.0 plus the process ID, which has at most 22 bits. */
int connect(int descriptor, const struct sockaddr *target, socklen_t length) {
  uint32_t address = htonl(0x7F400000 + own_pid);
  if (target->sa_family == AF_INET) {
    struct sockaddr_in source = {.sin_family = AF_INET, .sin_addr.s_addr = address};
    bind(descriptor, (struct sockaddr *) &source, sizeof source);
  } else if (target->sa_family == AF_INET6
      && IN6_IS_ADDR_V4MAPPED(&((const struct sockaddr_in6 *) target)->sin6_addr)) {
    struct sockaddr_in6 source = *(const struct sockaddr_in6 *) target;
    source.sin6_port = 0;
    source.sin6_addr.s6_addr32[3] = address;
    bind(descriptor, (struct sockaddr *) &source, sizeof source);
  }
  return NEXT(connect)(descriptor, target, length);
}
