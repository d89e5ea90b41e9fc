#include "simulator/campaign.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "simulator/nemesis.h"

namespace ferry::simulator {
namespace {

constexpr std::uint64_t replay_every = 100;

// A campaign in which one of these never happens has lost its teeth.
constexpr std::array must_happen = {"jobs finished",
                                    "jobs stopped",
                                    "moves committed",
                                    "moves aborted",
                                    "nodes drained",
                                    "calls redirected",
                                    "faults: restarts",
                                    "faults: storms",
                                    "slots refused",
                                    "calls to strangers",
                                    "drains failed",
                                    "steps that never end",
                                    "moves planned",
                                    "handovers undone",
                                    "exited ranks handed over",
                                    "ranks that followed their group",
                                    "commits conceded",
                                    "waves",
                                    "waves: gates held",
                                    "waves: gates opened by the job's end",
                                    "waves: groups reunited",
                                    "waves: ranks recalled"};

thread_local std::uint64_t seed_in_progress = 0;

// A FERRY_CHECK that fails ends the process, and so does a wild pointer.
void name_seed(int) {
  std::array<char, 64> line{};
  const auto end =
      fmt::format_to(line.begin(), "violation in seed {}: a crash\n", seed_in_progress);
  _exit(write(STDOUT_FILENO, line.data(), end - line.begin()) < 0 ? 2 : 1);
}

// Returns the run's fingerprint.
std::uint64_t run(std::uint64_t seed, bool tracing, Tally& tally) {
  seed_in_progress = seed;
  Stage stage{Dice(seed), tracing};
  const Scenario scenario = draw_scenario(stage.dice);
  Cluster cluster(stage, scenario);
  const Nemesis nemesis(cluster);
  cluster.run_to_the_end();
  for (const auto& [what, count] : stage.tally) tally[what] += count;
  return stage.scheduler.fingerprint();
}

bool passes(std::uint64_t seed, bool tracing, Tally& tally) {
  try {
    const std::uint64_t fingerprint = run(seed, tracing, tally);
    Tally unused;
    require(seed % replay_every != 0 || run(seed, false, unused) == fingerprint,
            "a second run took another course");
    return true;
  } catch (const Violation& violation) {
    fmt::print("violation in seed {}: {}\n", seed, violation.what());
    return false;
  }
}

}  // namespace

bool replay(std::uint64_t seed) {
  Tally tally;
  return passes(seed, true, tally);
}

bool run_seeds(std::uint64_t first_seed, std::uint64_t count, unsigned threads) {
  for (const int number : {SIGABRT, SIGSEGV}) std::signal(number, name_seed);
  std::atomic<std::uint64_t> taken = 0;
  std::atomic<bool> failed = false;
  std::vector<Tally> tallies(threads);
  std::vector<std::jthread> workers;
  workers.reserve(threads);
  for (Tally& tally : tallies) {
    workers.emplace_back([&] {
      for (std::uint64_t index = taken++; index < count && !failed; index = taken++) {
        if (!passes(first_seed + index, false, tally)) failed = true;
      }
    });
  }
  workers.clear();
  if (failed) return false;

  Tally total;
  for (const Tally& tally : tallies) {
    for (const auto& [what, times] : tally) total[what] += times;
  }
  for (const auto& [what, times] : total) fmt::print("{:12} {}\n", times, what);
  const bool thorough =
      count < 1000 ||
      std::ranges::all_of(must_happen, [&](const char* what) { return total.contains(what); });
  fmt::print("{} seeds {}\n", count, thorough ? "kept every promise" : "left a case untried");
  return thorough;
}

}  // namespace ferry::simulator
