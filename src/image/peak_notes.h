// The kernel forgets a process's peak of memory when the process ends, and keeps only its page
// faults. So a program leaves a note as it exits. Without one, only its faults bound its peak.
#pragma once

#include <string_view>

namespace ferry::image {

// The note is a symbolic link in `guest_mount`. Its name has this prefix and the pid that the rank
// sees. Its target has the program's faults, those before its start, its mark in pages, and the
// times of its start and end in microseconds of the rank's monotonic clock.
constexpr std::string_view peak_note_prefix = "peak-";

}  // namespace ferry::image
