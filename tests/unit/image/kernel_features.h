// What the kernel offers: the only ground for a skip, beside the want of root. Each probe asks the
// kernel itself and uses none of ferry's code, so that a bug in ferry cannot turn into a skip.
#pragma once

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <fstream>
#include <string>

namespace ferry::image {

// False under a seccomp filter, which could forbid the call.
inline bool userfaultfd_offers(std::uint64_t feature) {
  constexpr int user_mode_only = 1;
  if (prctl(PR_GET_SECCOMP) > 0) return false;
  const int descriptor = static_cast<int>(syscall(SYS_userfaultfd, user_mode_only));
  uffdio_api offer{.api = UFFD_API};
  const bool answered = ioctl(descriptor, UFFDIO_API, &offer) == 0;
  close(descriptor);
  return answered && (offer.features & feature) != 0;
}

// PTRACE_GET_SYSCALL_USER_DISPATCH_CONFIG (Linux 6.4).
inline bool can_set_dispatch_by_ptrace() {
  const int child = fork();
  if (child < 0) return false;
  while (child == 0) pause();
  std::array<std::uint64_t, 4> settings{};
  const bool has_answered = ptrace(PTRACE_ATTACH, child, 0, 0) == 0 &&
                            waitpid(child, nullptr, 0) == child &&
                            syscall(SYS_ptrace, 0x4211, child, sizeof settings, &settings) == 0;
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  return has_answered;
}

// An asynchronous userfaultfd (Linux 6.7).
inline bool kernel_has_dirty_tracking() {
  constexpr std::uint64_t write_protect_async = 1 << 15;
  return userfaultfd_offers(write_protect_async);
}

// Transparent huge pages, and UFFDIO_MOVE (Linux 6.8).
inline bool kernel_moves_huge_pages() {
  constexpr std::uint64_t move = 1 << 16;
  std::string setting;
  std::getline(std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled"), setting);
  return !setting.empty() && !setting.ends_with("[never]") && userfaultfd_offers(move);
}

// Before PAGEMAP_SCAN (Linux 6.7) the file had no ioctl at all.
inline bool kernel_has_pagemap_scan() {
  const int pagemap = open("/proc/self/pagemap", O_RDONLY);
  const bool has_none = ioctl(pagemap, _IO('f', 255)) != 0 && errno == ENOTTY;
  close(pagemap);
  return !has_none;
}

inline bool kernel_has_io_uring() {
  return syscall(SYS_io_uring_setup, 1, nullptr) < 0 && errno == EFAULT;
}

inline bool kernel_has_mseal() {
  constexpr long mseal_number = 462;
  return syscall(mseal_number, 0, 0, 0) == 0;
}

// Guard pages from MADV_GUARD_INSTALL, marked in smaps (Linux 6.19).
inline bool kernel_shows_guards() {
  constexpr int madv_guard_install = 102;
  void* page = mmap(nullptr, 4096, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  madvise(page, 4096, madv_guard_install);
  std::string smaps;
  std::getline(std::ifstream("/proc/self/smaps"), smaps, '\0');
  munmap(page, 4096);
  return smaps.find(" gu ") != std::string::npos;
}

inline bool kernel_has_numa_policies() {
  return syscall(SYS_get_mempolicy, nullptr, nullptr, 0, nullptr, 0) == 0;
}

inline bool kernel_has_hugetlb() {
  return access("/sys/kernel/mm/hugepages/hugepages-2048kB", F_OK) == 0;
}

}  // namespace ferry::image
