// Runs src/protocol on a made-up clock and network. journal/verification.md says what is checked.
#include <fmt/core.h>

#include <thread>

#include "base/text.h"
#include "simulator/campaign.h"

namespace {

constexpr std::string_view usage = R"(usage: simulate seeds FIRST COUNT [THREADS]
       simulate replay SEED
       simulate cuts FIRST COUNT
       simulate transfers FIRST COUNT
       simulate rolls FIRST COUNT
       simulate stores FIRST COUNT
       simulate regressions FIRST COUNT
       simulate storms FIRST COUNT NODES    (NODES is 256 or more)
       simulate replay-storm SEED NODES
       simulate scale RANKS NODES    (RANKS is a power of two, 128 or more)
       simulate root RANKS NODES
)";

}  // namespace

int main(int argc, char** argv) {
  using namespace ferry::simulator;
  std::vector<std::uint64_t> numbers;
  for (int index = 2; index < argc; ++index) {
    if (const auto number = ferry::parse_number<std::uint64_t>(argv[index]))
      numbers.push_back(*number);
  }
  const auto asks = [&](std::string_view command, int count) {
    return argc == count + 2 && argv[1] == command && std::ssize(numbers) == count;
  };
  if (asks("seeds", 2)) numbers.push_back(std::thread::hardware_concurrency()), ++argc;
  if (asks("seeds", 3)) return run_seeds(numbers[0], numbers[1], numbers[2]) ? 0 : 1;
  if (asks("replay", 1)) return replay(numbers[0]) ? 0 : 1;
  if (asks("cuts", 2)) return try_long_cuts(numbers[0], numbers[1]) ? 0 : 1;
  if (asks("transfers", 2)) return try_transfers(numbers[0], numbers[1]) ? 0 : 1;
  if (asks("rolls", 2)) return try_rolls(numbers[0], numbers[1]) ? 0 : 1;
  if (asks("stores", 2)) return try_stores(numbers[0], numbers[1]) ? 0 : 1;
  if (asks("regressions", 2)) return try_regressions(numbers[0], numbers[1]) ? 0 : 1;
  if (asks("storms", 3)) return run_storms(numbers[0], numbers[1], numbers[2]) ? 0 : 1;
  if (asks("replay-storm", 2)) return replay_storm(numbers[0], numbers[1]) ? 0 : 1;
  if (asks("scale", 2)) return compare_scale(numbers[0], numbers[1]) ? 0 : 1;
  if (asks("root", 2)) return measure_root(numbers[0], numbers[1]) ? 0 : 1;
  fmt::print(stderr, "{}", usage);
  return 2;
}
