// The kernel does not show whether a file from O_TMPFILE was opened with O_EXCL, so that linkat
// cannot name it. The preloaded library marks each such open file as the one or the other.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <string_view>

namespace ferry::image {

// The mark is stored with F_SETSIG. That setting has no effect without O_ASYNC.
constexpr int exclusive_mark = SIGIO;
constexpr int linkable_mark = SIGURG;

// A thread has a note with this suffix from before its open until the file has the mark.
constexpr std::string_view opening_note_suffix = ".opening";

inline void mark_tmpfile(int descriptor, bool is_exclusive) {
  syscall(SYS_fcntl, descriptor, F_SETSIG, is_exclusive ? exclusive_mark : linkable_mark);
}

}  // namespace ferry::image
