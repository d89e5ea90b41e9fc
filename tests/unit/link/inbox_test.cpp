#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <random>
#include <thread>

#include "unit/link/rings.h"

namespace ferry::link {
namespace {

class InboxTest : public testing::Test {
 protected:
  struct Pair {
    std::unique_ptr<Link> writer;
    std::unique_ptr<Link> reader;
    Collector sink;

    std::size_t write(std::string_view text) const {
      const std::array pieces{as_bytes(text)};
      return writer->write(pieces);
    }
    bool is_signalled() const {
      pollfd entry{.fd = reader->socket(), .events = POLLIN};
      return poll(&entry, 1, 0) == 1;
    }
  };

  Pair connect(std::uint32_t bell) {
    const Fd memory(memfd_create("ring", MFD_CLOEXEC));
    EXPECT_TRUE(size_rings(memory.get(), ring_bytes_min));
    auto [one, other] = make_socket_pair(SOCK_STREAM | SOCK_NONBLOCK).value();
    const auto writers_inbox = make_inbox();
    return {make_ring_link(std::move(one), memory.get(), {true, writers_inbox, map_inbox(), bell})
                .value(),
            make_ring_link(std::move(other), memory.get(), {false, inbox, writers_inbox}).value()};
  }

  std::size_t take_free_blocks() {
    std::size_t count = 0;
    while (inbox->take_block(0)) ++count;
    return count;
  }

  std::vector<std::uint32_t> rung_bells() {
    std::vector<std::uint32_t> bells;
    inbox->answer_bells([&](std::uint32_t bell) { bells.push_back(bell); });
    return bells;
  }

  static std::string random_text(std::size_t bytes, std::uint32_t seed) {
    std::mt19937 chance(seed);
    std::string text(bytes, '\0');
    for (char& each : text) each = static_cast<char>(chance());
    return text;
  }

  // Each end has its own mapping, as of the rings. ThreadSanitizer would otherwise see the blocks
  // change hands, and not the seals that order that.
  std::shared_ptr<Inbox> map_inbox() const { return Inbox::map(inbox_memory.get()).value(); }

  void SetUp() override {
    ASSERT_TRUE(Inbox::size(inbox_memory.get()));
    inbox = map_inbox();
  }

  const Fd inbox_memory{memfd_create("inbox", MFD_CLOEXEC)};
  std::shared_ptr<Inbox> inbox;
};

TEST_F(InboxTest, KeepsTheBytesOfConcurrentWritersApart) {
  constexpr std::uint32_t writers = 5;
  std::vector<Pair> pairs;
  std::vector<std::string> texts;
  for (std::uint32_t index = 0; index < writers; ++index) {
    pairs.push_back(connect(index));
    texts.push_back(random_text(4 * mebibyte, index));
  }
  const auto write_all = [&](std::uint32_t index) {
    std::mt19937 chance(index);
    for (std::string_view rest = texts[index]; !rest.empty();) {
      const std::size_t bytes = 1 + chance() % (chance() % 32 == 0 ? 100'000 : 700);
      const std::size_t written = pairs[index].write(rest.substr(0, bytes));
      if (written == 0) std::this_thread::yield();
      rest.remove_prefix(written);
    }
  };
  std::array<std::jthread, writers> threads;
  for (std::uint32_t index = 0; index < writers; ++index)
    threads[index] = std::jthread(write_all, index);
  const auto is_complete = [](const Pair& pair) { return pair.sink.text.size() >= 4 * mebibyte; };
  while (!std::ranges::all_of(pairs, is_complete)) {
    for (Pair& pair : pairs) pair.reader->read(pair.sink, false);
  }
  for (std::uint32_t index = 0; index < writers; ++index)
    EXPECT_TRUE(pairs[index].sink.text == texts[index]);
  EXPECT_EQ(take_free_blocks(), Inbox::blocks_max);
}

TEST_F(InboxTest, HoldsThousandsOfSmallWritesForAReaderThatIsAway) {
  Pair pair = connect(0);
  const std::string text = random_text(std::size_t{3000} * 40, 1);
  for (std::size_t at = 0; at < text.size(); at += 40)
    ASSERT_EQ(pair.write(text.substr(at, 40)), 40);
  while (pair.reader->read(pair.sink, false) == ReadResult::something) continue;
  EXPECT_TRUE(pair.sink.text == text);
}

TEST_F(InboxTest, ALinkGoesOnWhileOthersHoldEveryBlock) {
  ASSERT_EQ(take_free_blocks(), Inbox::blocks_max);
  Pair pair = connect(0);
  const std::string text = random_text(100'000, 1);
  while (pair.sink.text.size() < text.size()) {
    ASSERT_GT(pair.write(std::string_view(text).substr(pair.sink.text.size())), 0);
    pair.reader->read(pair.sink, false);
  }
  EXPECT_TRUE(pair.sink.text == text);
}

TEST_F(InboxTest, GetsUnreadBlocksBackWhicheverEndClosesLast) {
  Pair one = connect(0);
  Pair other = connect(1);
  one.reader.reset();
  for (const Pair* pair : {&one, &other}) pair->write(std::string(mebibyte, 'x'));
  other.writer.reset();
  EXPECT_EQ(take_free_blocks(), 0);
  one.writer.reset();
  other.reader.reset();
  EXPECT_EQ(take_free_blocks(), Inbox::blocks_max);
}

TEST_F(InboxTest, OnlyArmedLinksRingAndOnlyTheFirstSignalsASleeper) {
  const std::array pairs{connect(3), connect(70), connect(Inbox::bell_count + 5)};
  pairs[0].write("polled");
  EXPECT_TRUE(rung_bells().empty());

  for (const std::size_t index : {1, 2}) ASSERT_NE(pairs[index].reader->arm(false), 0);
  ASSERT_TRUE(inbox->prepare_sleep());
  for (const Pair& pair : pairs) pair.write("x");
  EXPECT_TRUE(pairs[1].is_signalled());
  EXPECT_FALSE(pairs[0].is_signalled() || pairs[2].is_signalled());
  EXPECT_FALSE(inbox->prepare_sleep());
  EXPECT_EQ(rung_bells(), (std::vector<std::uint32_t>{5, 70}));
}

}  // namespace
}  // namespace ferry::link
