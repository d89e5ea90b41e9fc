#include <gtest/gtest.h>

#include <numeric>

#include "unit/rank/engine/exchange.h"

namespace ferry::rank {
namespace {

constexpr std::uint64_t any_tag = ~std::uint64_t{0};

class EngineTest : public testing::TestWithParam<Wire> {};
INSTANTIATE_TEST_SUITE_P(Wires, EngineTest,
                         testing::Values(Wire::sockets, Wire::wakeups, Wire::rdma));

TEST_P(EngineTest, DeliversEverySizeWhileLinksBreakAndRanksAreFlushed) {
  SmallJob job(3, GetParam(), {.first_sequence = (1ULL << 32) - 20});
  for (int fault = 0; fault < 40; ++fault) {
    const std::jthread trouble([&job, fault] {
      std::this_thread::sleep_for(fault * 150us);
      if (fault % 2 == 0) return job.break_all_links();
      job.flush(fault % 3);
      job.resume(fault % 3);
    });
    exchange_for(job, 7);
  }
}

TEST_P(EngineTest, TalksToMorePeersThanItMayHaveLinks) {
  SmallJob job(8, GetParam(), {.links = 2, .dials = 2, .acknowledge_within = 1ms});
  exchange_for(job, 7);
}

// Counts the orders that come in sequence, as a window's target would take them.
struct CountingTarget final : Listener {
  explicit CountingTarget(Engine& own_engine) : engine(own_engine) { await_order(); }
  void await_order() {
    engine.receive(Lane::window, {}, std::as_writable_bytes(std::span(&order, 1)), context());
  }
  bool is_target() const override { return true; }
  void handle(const Completion& /*completion*/) override {
    EXPECT_EQ(order, taken.load());
    ++taken;
    await_order();
  }

  Engine& engine;
  int order = 0;
  std::atomic<int> taken = 0;
};

TEST_P(EngineTest, TakesOrdersWithoutAPollAndLeavesOtherCompletionsToTheProgram) {
  constexpr int orders = 200;
  std::optional<CountingTarget> target;  // outlasts the service thread
  SmallJob job(2, GetParam());
  target.emplace(job[1]);
  job[1].receive(lane, {.tag = 5}, {}, nullptr);
  job[0].inject(lane, {.peer = 1, .tag = 5}, {});
  for (int order = 0; order < orders; ++order)
    job[0].inject(Lane::window, {.peer = 1}, std::as_bytes(std::span(&order, 1)));
  while (target->taken < orders) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(await_one(job[1]).label.tag, 5U);
}

TEST_P(EngineTest, TruncatesAndSaysHowLongTheMessageWas) {
  SmallJob job(2, GetParam());
  for (const std::size_t size : {100, 100'000, 1'000'000}) {
    for (const std::size_t room : {0, 62}) {
      const Bytes out = message_of(size, 1);
      Bytes in(room);
      job[0].send(lane, {.peer = 1, .tag = 5, .data = 9}, out, nullptr);
      job[1].receive(lane, {.tag = 5}, in, &in);
      const Completion completion = await_one(job[1]);
      EXPECT_EQ(std::tuple(completion.message_bytes, completion.label.data, completion.context),
                std::tuple(size, 9U, &in));
      EXPECT_EQ(in, message_of(room, 1));
      await(job[0], 1);
    }
  }
}

TEST_P(EngineTest, AClaimedMessageIsHiddenAndACancelledReceiveTakesNone) {
  SmallJob job(2, GetParam());
  const Bytes out = message_of(1'000'000, 1);
  Bytes in(out.size());
  job[1].receive(lane, {}, {}, &in);
  ASSERT_TRUE(job[1].cancel_receive(lane, &in));
  EXPECT_EQ(await_one(job[1]).kind, Completion::Kind::cancelled);

  job[0].send(lane, {.peer = 1}, out, nullptr);
  std::optional<ProbeResult> probe_result;
  while (!(probe_result = job[1].peek(lane, {}, true))) std::this_thread::sleep_for(1ms);
  EXPECT_FALSE(job[1].peek(lane, {}, false));
  job[1].receive_claimed(probe_result->claim, in, nullptr);
  await(job[1], 1);
  await(job[0], 1);
  EXPECT_TRUE(in == out);
}

TEST_P(EngineTest, SendsAndAnswersMarkersWhileTheProgramComputes) {
  SmallJob job(2, GetParam(), {.flush_within = 1h, .active_for = 1h});
  const Bytes out = message_of(100, 1);
  for (int burst = 0; burst < 2; ++burst) {
    for (int count = 0; count < 40; ++count) job[0].inject(lane, {.peer = 1}, out);
    for (int count = 0; count < 40; ++count) job[1].receive(lane, {}, {}, nullptr);
    await(job[1], 40);
  }
  const protocol::Flushed flushed = job.flush(1);
  EXPECT_EQ(flushed.channels, 1U);
  EXPECT_EQ(flushed.control_messages, 2U);
}

TEST_P(EngineTest, ABurstThatEndsEarlierThanThoseBeforeArrivesWhileTheProgramComputes) {
  SmallJob job(2, GetParam());
  const Bytes out = message_of(100, 1);
  for (const int messages : {8, 8, 8, 3}) {
    for (int count = 0; count < messages; ++count) job[0].inject(lane, {.peer = 1}, out);
    for (int count = 0; count < messages; ++count) job[1].receive(lane, {}, {}, nullptr);
    await(job[1], messages);
    job[0].poll(lane, {});
  }
}

TEST_P(EngineTest, AReceiverThatWaitsTakesMoreThanItsCredit) {
  SmallJob job(2, GetParam());
  const Bytes out(64 * kibibyte);
  job.run([&](Engine& engine) {
    if (engine.rank() == 1) {
      engine.receive(lane, {.tag = 1}, {}, nullptr);
      return await(engine, 1);
    }
    for (std::size_t sent = 0; sent < 3 * Backlog::crowded_bytes; sent += out.size()) {
      engine.inject(lane, {.peer = 1}, out);
    }
    engine.inject(lane, {.peer = 1, .tag = 1}, {});
  });
}

// The receiver's node has no room, so it fetches offers only as it takes messages. Some of its
// receives thus meet a fetch that is under way. Every third is cut short.
TEST_P(EngineTest, AMessagePassesThoseThatStayWithTheirSender) {
  constexpr std::size_t words = 4 * kibibyte, messages = 2048;
  SmallJob job(2, GetParam());
  job.room_bytes = 0;
  std::vector<std::uint64_t> out(words + messages), in(words);
  std::iota(out.begin(), out.end(), 0);
  const auto message = [&](std::size_t number) { return std::span(out).subspan(number, words); };
  job.run([&](Engine& engine) {
    if (engine.rank() == 0) {
      for (std::size_t number = 0; number < messages; ++number)
        engine.send(lane, {.peer = 1, .may_stay = true}, std::as_bytes(message(number)), nullptr);
      engine.inject(lane, {.peer = 1, .tag = 1}, {});
      return await(engine, messages);
    }
    engine.receive(lane, {.tag = 1}, {}, nullptr);
    await(engine, 1);
    for (std::size_t number = 0; number < messages; ++number) {
      const auto room = std::span(in).first(number % 3 == 0 ? 100 : words);
      engine.receive(lane, {}, std::as_writable_bytes(room), nullptr);
      await(engine, 1);
      EXPECT_TRUE(std::ranges::equal(room, message(number).first(room.size()))) << number;
    }
    engine.linger();
  });
}

TEST_P(EngineTest, AReceiverThatComputesHoldsItsSenderBack) {
  SmallJob job(2, GetParam());
  const Bytes out(64 * kibibyte);
  std::size_t sent = 0;
  for (int refusals = 0; refusals < 100; ++refusals, std::this_thread::sleep_for(2ms)) {
    for (; job[0].try_inject(lane, {.peer = 1}, out); refusals = 0) {
      ASSERT_LT(++sent * out.size(), 64 * mebibyte);
    }
  }
  for (std::size_t count = 0; count < sent; ++count) job[1].receive(lane, {}, {}, nullptr);
  await(job[1], sent);
}

TEST_P(EngineTest, ServesManyThreads) {
  SmallJob job(2, GetParam());
  const auto play = [](Engine& engine, std::uint64_t tag) {
    for (std::uint64_t round = 0; round < 300; ++round) {
      std::uint64_t in = any_tag;
      std::atomic<bool> done = false;
      engine.receive(lane, {.tag = tag}, std::as_writable_bytes(std::span(&in, 1)), &done);
      engine.inject(lane, {1 - engine.rank(), tag}, std::as_bytes(std::span(&round, 1)));
      for (Completion completion; !done;) {
        if (engine.poll(lane, {&completion, 1}) == 0) continue;
        static_cast<std::atomic<bool>*>(completion.context)->store(true);
      }
      ASSERT_EQ(in, round);
    }
  };
  job.run([&](Engine& engine) {
    std::vector<std::jthread> threads;
    for (std::uint64_t tag = 0; tag < 3; ++tag) threads.emplace_back(play, std::ref(engine), tag);
  });
}

}  // namespace
}  // namespace ferry::rank
