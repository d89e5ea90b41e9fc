#include "image/keeper/start_times.h"

#include "base/fd.h"
#include "image/keeper/node_processes.h"
#include "image/keeper/process_stat.h"

namespace ferry::image::keeper {
namespace {

// A first process that has ended is in the tree only while that is built.
Result<> restore(const StartTime& first) {
  const std::optional<StatLine> here = parse_stat_line(read_stat(first.pid));
  const std::string link = fmt::format("{}{}", start_time_prefix, first.pid);
  if (!here ||
      symlink(fmt::format("{} {}", first.ticks, here->start_ticks).c_str(), link.c_str()) == 0)
    return {};
  return fail_errno("cannot make {}", link);
}

}  // namespace

std::string read_stat(int pid) {
  return read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
}

Result<std::vector<StartTime>> access_start_times(const AccessStartTimes& request) {
  for (const StartTime& first : request.restored) FERRY_TRY(restore(first));
  std::vector<int> pids = list_pids();
  pids.push_back(shown_parent);
  std::vector<StartTime> times;
  for (const int pid : pids) {
    if (const auto line = parse_stat_line(translated_stat(read_stat(pid))))
      times.push_back({pid, line->start_ticks});
  }
  return times;
}

std::string translated_stat(std::string text, std::string_view root) {
  if (const auto line = parse_stat_line(text)) text.resize(translate_stat_line(text, *line, root));
  return text;
}

}  // namespace ferry::image::keeper
