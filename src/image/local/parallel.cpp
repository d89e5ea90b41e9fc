#include "image/local/parallel.h"

#include <atomic>
#include <thread>
#include <vector>

#include "base/catching.h"
#include "base/hang_watch.h"

namespace ferry::image::local {

Result<> for_each_in_parallel(std::size_t count, const std::function<Result<>(std::size_t)>& work) {
  constexpr std::size_t threads_max = 4;
  std::atomic<std::size_t> next = 0;
  std::vector<Result<>> outcomes(std::min(count, threads_max));
  const auto take_all = [&]() -> Result<> {
    for (std::size_t index = 0; (index = next++) < count;) {
      FERRY_TRY(check_not_abandoned());
      FERRY_TRY(work(index));
    }
    return {};
  };
  const auto run = [&](Result<>& outcome) {
    outcome = catching(take_all);
    next = count;
  };
  FERRY_TRY(catching([&]() -> Result<> {
    std::vector<std::jthread> threads;
    for (std::size_t index = 1; index < outcomes.size(); ++index) {
      threads.emplace_back([&, index, watch = HangWatch::current()] {
        const WatchedThread watched(watch);
        run(outcomes[index]);
      });
    }
    if (count > 0) run(outcomes.front());
    return {};
  }));
  for (Result<>& outcome : outcomes) FERRY_TRY(std::move(outcome));
  return {};
}

}  // namespace ferry::image::local
