#include "net/worker.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <future>

#include "base/result.h"

namespace ferry::net {
namespace {

TEST(Worker, AnswersInOrderOnTheLoop) {
  Loop loop;
  Worker worker(loop);
  std::vector<std::string> heard;
  worker.run([] { return Result<>(); });
  for (const char* word : {"one", "two"}) {
    worker.run([word] { return Result<>(fail("{}", word)); },
               [&](const Result<>& result) {
                 heard.push_back(result.error().message);
                 if (heard.size() == 2) loop.stop();
               });
  }
  loop.run();
  EXPECT_THAT(heard, testing::ElementsAre("one", "two"));
}

TEST(Worker, CanDoWithoutAThreadUntilItHasWork) {
  const auto count_threads = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/task"));
  };
  Loop loop;
  const auto before = count_threads();
  const Worker worker(loop, ThreadStart::with_first_work);
  EXPECT_LE(count_threads(), before);  // those of earlier tests may end meanwhile
}

TEST(Worker, FinishesItsQueueAfterItAndItsLoopAreGone) {
  const auto gate = std::make_shared<std::promise<void>>();
  const auto finished = std::make_shared<std::promise<void>>();
  std::future<void> end = finished->get_future();
  {
    Loop loop;
    Worker worker(loop);
    worker.run([opened = gate->get_future().share()] { return opened.wait(), Result<>(); },
               [](const Result<>&) { FAIL(); });
    worker.run([finished] { return finished->set_value(), Result<>(); });
  }
  gate->set_value();
  EXPECT_EQ(end.wait_for(60s), std::future_status::ready);
}

}  // namespace
}  // namespace ferry::net
