#include "cli/launch/multi_prog.h"

#include <algorithm>

#include "base/hostlist.h"
#include "base/text.h"
#include "cli/launch/shell_words.h"

namespace ferry::cli {
namespace {

// %t is the task's rank, and %o its offset in the line's list. Single quotes keep both as they are.
std::string fill_in(std::string_view text, std::uint32_t rank, std::size_t offset) {
  std::string filled;
  bool quoted = false;
  for (; !text.empty(); text.remove_prefix(1)) {
    quoted ^= text.starts_with('\'');
    if (quoted || !(text.starts_with("%t") || text.starts_with("%o"))) {
      filled += text.front();
      continue;
    }
    text.remove_prefix(1);
    filled += std::to_string(text.starts_with('t') ? rank : offset);
  }
  return filled;
}

// "*" stands for all ranks that no line has named so far.
Result<> read_line(std::string_view line, std::uint32_t number, std::vector<MultiProgTask>& tasks) {
  const std::string_view list = split(line, " \t").front();
  const std::string_view command = line.substr(list.end() - line.begin());
  const bool takes_rest = list == "*";
  const auto ranks =
      FERRY_TRY(expand_ranges(takes_rest ? fmt::format("0-{}", tasks.size() - 1) : list));
  for (std::size_t offset = 0; offset < ranks.size(); ++offset) {
    const std::uint32_t rank = ranks[offset];
    if (rank >= tasks.size()) {
      return fail("it names rank {}, and the job has {}; raise -n", rank, tasks.size());
    }
    if (!tasks[rank].arguments.empty()) {
      if (takes_rest) continue;
      return fail("rank {} has two programs", rank);
    }
    tasks[rank] = {FERRY_TRY(split_shell_words(fill_in(command, rank, offset), "'")), number};
  }
  return {};
}

}  // namespace

std::uint32_t count_named_ranks(std::string_view text) {
  std::uint32_t count = 0;
  for (const std::string& line : meaningful_lines(text)) {
    const auto ranks = expand_ranges(split(line, " \t").front());
    if (ranks && !ranks->empty()) count = std::max(count, std::ranges::max(*ranks) + 1);
  }
  return count;
}

Result<std::vector<MultiProgTask>> parse_multi_prog(std::string_view text, std::uint32_t ranks) {
  std::vector<MultiProgTask> tasks(ranks);
  std::uint32_t number = 0;
  for (const std::string& line : meaningful_lines(text))
    FERRY_TRY(read_line(line, number++, tasks));
  const auto idle =
      std::ranges::find_if(tasks, [](const auto& task) { return task.arguments.empty(); });
  if (idle == tasks.end()) return tasks;
  return fail("rank {} of the job's {} has no program; add a line for it, or lower -n",
              idle - tasks.begin(), ranks);
}

}  // namespace ferry::cli
