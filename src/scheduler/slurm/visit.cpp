#include "scheduler/visit.h"

#include <utility>

#include "base/log.h"
#include "base/text.h"
#include "scheduler/slurm/commands.h"

namespace ferry::scheduler {

// Its time limit ends an allocation that a killed command has left. A copy that the limit cuts
// short loses nothing.
Result<Visit> Visit::begin(const std::string& node) {
  const std::string partitions = FERRY_TRY(
      ask(slurm::command({"sinfo", "--noheader", "--nodes=" + node, "--Node", "--format=%R"})));
  const std::string output = FERRY_TRY(ask(
      slurm::command({"salloc", "--no-shell", "--immediate=5", "--job-name=ferry-recover",
                      "--nodelist=" + node, "--nodes=1", "--ntasks=1", "--time=60", "--time-min=1",
                      fmt::format("--partition={}", fmt::join(split(partitions, " \n"), ","))})));
  constexpr std::string_view granted = "Granted job allocation ";
  const std::size_t found = output.find(granted);
  if (found == output.npos) return fail("salloc has said: {}", output);
  const std::size_t id = found + granted.size();
  return Visit(output.substr(id, output.find('\n', id) - id));
}

Visit::Visit(Visit&& other) noexcept : allocation_(std::exchange(other.allocation_, "")) {}

Visit::~Visit() {
  if (allocation_.empty()) return;
  if (const Result<> ended = ask_patiently(slurm::order({"scancel", allocation_})); !ended)
    say("Slurm's job {} stays until its time limit: {}", allocation_, ended.error().message);
}

}  // namespace ferry::scheduler
