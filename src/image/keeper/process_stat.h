// What a rank is shown of a process in /proc/PID/stat. Libraries know a process by its pid and its
// start time, which the kernel lets nobody set. Programs take a parent of 1 for a dead launcher.
// The preloaded library uses this too, so it allocates nothing.
#pragma once

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <optional>
#include <span>

#include "image/keeper/probe_target.h"

namespace ferry::image::keeper {

// Symbolic links in `guest_mount`. The target of the first is the pid of the rank's first process.
constexpr const char* first_pid_path = "/var/local/ferry-guest/first-pid";
// With a pid appended. Its target has the process's first start time, and that on this host.
constexpr const char* start_time_prefix = "/var/local/ferry-guest/started.";

// The first process is told this other id of its true parent, the keeper.
constexpr int shown_parent = probe_target_id;

struct StatLine {
  std::int32_t pid = 0;
  std::size_t parent_offset = 0;
  std::size_t start_offset = 0;
  std::size_t start_end = 0;
  std::uint64_t start_ticks = 0;
};

// "PID (NAME) STATE PARENT ...". It gives up on most other text at the first byte.
inline std::optional<StatLine> parse_stat_line(std::string_view text) {
  constexpr int start_field = 22;
  constexpr std::size_t line_bytes_max = 1200;
  const char* const end = text.data() + text.size();
  StatLine line;
  if (text.size() > line_bytes_max) return std::nullopt;
  const char* const name = std::from_chars(text.data(), text.data() + text.size(), line.pid).ptr;
  if (line.pid <= 0 || !std::string_view(name, end).starts_with(" (")) return std::nullopt;
  std::size_t space = text.rfind(')');
  line.parent_offset = space + std::string_view(") R ").size();
  for (int field = 2; field < start_field && space != text.npos; ++field)
    space = text.find(' ', space + 1);
  if (space == text.npos) return std::nullopt;
  line.start_offset = space + 1;
  line.start_end =
      std::from_chars(text.data() + line.start_offset, end, line.start_ticks).ptr - text.data();
  return line.start_end < text.size() ? std::optional(line) : std::nullopt;
}

// The two numbers in the target of the link whose path has these parts. Zero for a missing one.
inline std::array<std::uint64_t, 2> numbers_in_link(std::string_view root, std::string_view name,
                                                    const auto& suffix) {
  std::array<char, 96> path{};
  std::array<char, 48> target{};
  fmt::format_to_n(path.data(), path.size() - 1, "{}{}{}", root, name, suffix);
  syscall(SYS_readlink, path.data(), target.data(), target.size() - 1);
  char* rest = target.data();
  return {std::strtoull(rest, &rest, 10), std::strtoull(rest, &rest, 10)};
}

// `root` leads to the root directory of another rank.
inline std::int32_t read_first_pid(std::string_view root = "") {
  return static_cast<std::int32_t>(numbers_in_link(root, first_pid_path, "")[0]);
}

// Returns the line's new size, which is never greater. A line that was read before a move has an
// earlier time than this host's, and one of a later process with that pid has a later time.
inline std::size_t translate_stat_line(std::span<char> text, const StatLine& line,
                                       std::string_view root = "") {
  if (line.pid == read_first_pid(root)) text[line.parent_offset] = '0' + shown_parent;
  const auto [first, here] = numbers_in_link(root, start_time_prefix, line.pid);
  if (line.start_ticks <= first || line.start_ticks > here) return text.size();
  char* const rest = std::to_chars(&text[line.start_offset], &text[line.start_end], first).ptr;
  return std::ranges::copy(text.subspan(line.start_end), rest).out - text.data();
}

}  // namespace ferry::image::keeper
