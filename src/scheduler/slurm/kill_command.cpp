#include "scheduler/kill_command.h"

#include <unistd.h>

#include "base/text.h"
#include "image/proc.h"

namespace ferry::scheduler {

bool signals_at_end_of_allocation() {
  constexpr std::size_t parent_field = 4;
  for (int pid = getppid(); pid > 0;) {
    if (image::read_proc(pid, "comm") == "salloc\n") {
      return asks_for_kill_command(image::read_proc(pid, "cmdline").value_or("")) ||
             asks_for_kill_command(image::read_proc(pid, "environ").value_or(""));
    }
    const auto stat = image::read_stat(pid);
    pid = stat ? static_cast<int>(stat->at(parent_field)) : 0;
  }
  return false;
}

// Options may be abbreviated or joined, as in --kill and -QK. Those after `ferry` are not salloc's.
bool asks_for_kill_command(std::string_view words) {
  for (const std::string_view word : split(words, {"\0", 1})) {
    if (word == "ferry" || (word.ends_with("/ferry") && word.find('=') == word.npos)) break;
    if (word.starts_with("SALLOC_KILL_CMD=") || word.starts_with("--ki")) return true;
    const std::size_t letter = word.find_first_not_of("HOQsv", 1);
    if (word.starts_with('-') && letter != word.npos && word[letter] == 'K') return true;
  }
  return false;
}

}  // namespace ferry::scheduler
