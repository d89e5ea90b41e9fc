// The kernel does not show whether a file from O_TMPFILE was opened with O_EXCL, so that linkat
// cannot name it. The preloaded library marks such an open file.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

namespace ferry::image {

// The mark is stored with F_SETSIG. It is the signal that an open file raises anyway.
constexpr int exclusive_mark = SIGIO;

inline void mark_exclusive(int descriptor) {
  syscall(SYS_fcntl, descriptor, F_SETSIG, exclusive_mark);
}

}  // namespace ferry::image
