#include "link/link.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <random>

#include "unit/link/rings.h"

namespace ferry::link {
namespace {

class LinkTest : public testing::TestWithParam<bool> {
 protected:
  LinkTest() : memory(memfd_create("ring", MFD_CLOEXEC)) {
    auto [one, other] = make_socket_pair(SOCK_STREAM | SOCK_NONBLOCK).value();
    EXPECT_TRUE(size_rings(memory.get(), 4 * kibibyte));
    writer = make(std::move(one), true);
    reader = make(std::move(other), false);
  }

  std::unique_ptr<Link> make(Fd socket, bool first) const {
    if (!GetParam()) return make_tcp_link(std::move(socket));
    return make_ring_link(std::move(socket), memory.get(), {first, inboxes[first], inboxes[!first]})
        .value();
  }

  std::size_t write(std::string_view text) const {
    const std::size_t half = text.size() / 2;
    const std::array pieces{as_bytes(text.substr(0, half)), as_bytes(text.substr(half))};
    return writer->write(pieces);
  }

  static bool is_signalled(const Link& link, std::uint32_t events) {
    pollfd entry{.fd = link.socket(), .events = static_cast<short>(events)};
    return poll(&entry, 1, 0) == 1;
  }

  Fd memory;
  std::array<std::shared_ptr<Inbox>, 2> inboxes{make_inbox(0), make_inbox(0)};
  std::unique_ptr<Link> writer;
  std::unique_ptr<Link> reader;
  Collector sink;
};
INSTANTIATE_TEST_SUITE_P(InMemory, LinkTest, testing::Bool());

TEST_P(LinkTest, CarriesBytesInOrderWhateverTheirPortions) {
  std::mt19937 chance(1);
  std::string text(2 * mebibyte, '\0');
  for (char& each : text) each = static_cast<char>(chance());
  for (std::size_t written = 0; sink.text.size() < text.size();) {
    const std::size_t bytes = 1 + chance() % (chance() % 8 == 0 ? 20'000 : 150);
    if (written < text.size()) written += write(std::string_view(text).substr(written, bytes));
    if (chance() % 3 == 0) reader->read(sink, false);
  }
  EXPECT_TRUE(sink.text == text);
}

TEST_P(LinkTest, TakesNoOldPayloadForTheSealOfANewRecord) {
  // The ring has 60 lines. Each word says what a seal in its line would say one lap later.
  std::vector<std::uint64_t> words;
  for (std::uint64_t word = 1; word < 468; ++word) words.push_back((60 + word / 8) << 16 | 1);
  std::string text(as_text(std::as_bytes(std::span(words))));
  ASSERT_EQ(write(text), text.size());
  for (int record = 0; record < 100; ++record) {
    reader->read(sink, false);
    ASSERT_TRUE(sink.text == text);
    text.append(write("ab"), 'a').back() = 'b';
  }
}

TEST_P(LinkTest, WakesASleepingReaderAndASleepingWriter) {
  ASSERT_TRUE(inboxes[0]->prepare_sleep());
  const std::uint32_t for_input = reader->arm(false);
  EXPECT_FALSE(is_signalled(*reader, for_input));
  while (write(std::string(1000, 'x')) > 0) continue;
  EXPECT_TRUE(is_signalled(*reader, for_input));

  const std::uint32_t for_room = writer->arm(true);
  EXPECT_FALSE(writer->has_room() || is_signalled(*writer, for_room));
  while (reader->read(sink, true) == ReadResult::something) continue;
  EXPECT_TRUE(writer->has_room() && is_signalled(*writer, for_room));
}

TEST_P(LinkTest, EndsAfterItsLastBytesEvenIfTheSocketHasACopy) {
  const Fd copy(dup(writer->socket()));
  write("last words");
  writer.reset();
  EXPECT_EQ(reader->read(sink, true), ReadResult::something);
  EXPECT_EQ(reader->read(sink, true), ReadResult::ended);
  EXPECT_EQ(sink.text, "last words");
}

TEST(Ring, RefusesMemoryOfTheWrongSizeAndARecordThatLeavesIt) {
  const Fd memory(memfd_create("ring", MFD_CLOEXEC));
  const RingEnd end{false, make_inbox(0), make_inbox(0)};
  EXPECT_FALSE(make_ring_link(Fd(), memory.get(), end));

  ASSERT_TRUE(size_rings(memory.get(), 4 * kibibyte));
  const std::uint64_t length = 4 * kibibyte;
  ASSERT_EQ(pwrite(memory.get(), &length, sizeof length, 0), 8);
  Collector sink;
  EXPECT_EQ(make_ring_link(Fd(), memory.get(), end).value()->read(sink, false), ReadResult::ended);
}

}  // namespace
}  // namespace ferry::link
