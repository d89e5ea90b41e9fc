// The kernel forgets a process's peak of memory when the process ends, and a host that takes
// samples misses a brief one. So a program of some size leaves a note of its peak as it exits.
// A child that cannot do so gets one from the parent that waits for it.
#pragma once

#include <string_view>

namespace ferry::image {

// The note is a symbolic link in `guest_mount`. Its name has this prefix and the pid that the rank
// sees, which is 0 in a parent's note. Its target is the peak in KiB, without the pages of files.
// In a program's own note, the times of its start and end follow, on the rank's monotonic clock,
// and then its parent's pid.
constexpr std::string_view peak_note_prefix = "peak-";

// A parent estimates a child's peak from its page faults. The faults beyond a program's own peak
// are repeats, for memory that it freed and took again. A link with this prefix and the parent's
// pid has the faults of the last child and its descendants, and how many of those were repeats.
constexpr std::string_view repeat_note_prefix = "repeats-";

}  // namespace ferry::image
