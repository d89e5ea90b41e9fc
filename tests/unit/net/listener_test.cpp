#include <sys/socket.h>

#include <thread>

#include "base/random.h"
#include "net/bulk_stream.h"
#include "unit/net/test_node.h"

namespace ferry::net {
namespace {

struct ListenerTest : testing::Test {
  template <class T, class Start>
  Result<T> await(Start start) {
    std::optional<Result<T>> outcome;
    const Pending pending = start([&](Result<T> result) {
      outcome.emplace(std::move(result));
      loop.stop();
    });
    loop.run();
    return std::move(*outcome);
  }

  Result<std::shared_ptr<Connection>> dial(const Credentials& with) {
    return await<std::shared_ptr<Connection>>(
        [&](auto done) { return dial_agent(loop, node.address, with, 60s, done); });
  }

  Fd connect() {
    return await<Fd>([&](auto done) { return connect_to(loop, node.address, 60s, done); }).value();
  }

  std::unique_ptr<Stream> open() {
    auto stream = await<std::unique_ptr<Stream>>(
        [&](auto done) { return open_stream(loop, node.address, credentials, 1, 7, 60s, done); });
    run_until(loop, [&] { return node.stream != nullptr; });
    return std::move(stream).value();
  }

  Loop loop;
  Key key = Key::random();
  Credentials credentials{test_job, key.for_job(test_job)};
  TestNode node{loop, key};
};

TEST_F(ListenerTest, AdmitsOnlyTheKeyOfTheNamedJob) {
  EXPECT_EQ(dial({test_job, Key::random()}).error().error_number, EACCES);
  EXPECT_EQ(dial({test_job, key.for_job(test_job + 1)}).error().error_number, EACCES);
  const auto connection = dial(credentials);
  run_until(loop, [&] { return node.commands == std::vector{test_job}; });
}

TEST_F(ListenerTest, ServesTheJobAmidIdleStrangersAndGarbage) {
  std::vector<Fd> strangers;
  for (int count = 0; count < 600; ++count) {
    const int stranger = strangers.emplace_back(connect()).get();
    if (count % 3 != 0) continue;
    ASSERT_TRUE(write_all(stranger, as_bytes("GET / HTTP/1.1\r\n\r\n")));
  }
  EXPECT_TRUE(dial(credentials));
  EXPECT_TRUE(node.hellos.empty());
}

TEST_F(ListenerTest, GathersAHelloThatComesInPieces) {
  const Bytes hello(link_hello_bytes, link_hello_mark);
  const Fd link = connect();
  ASSERT_TRUE(write_all(link.get(), ByteView(hello).first(5)));
  ASSERT_TRUE(dial(credentials));
  ASSERT_TRUE(write_all(link.get(), ByteView(hello).subspan(5)));
  run_until(loop, [&] { return node.hellos == std::vector<Bytes>{hello}; });
}

TEST_F(ListenerTest, StreamsCarryMoreThanTheSocketHolds) {
  const auto stream = open();
  Bytes sent(32 * mebibyte);
  fill_random(MutableByteView(sent).last(256));
  Bytes received(sent.size());
  std::jthread writer([&] { EXPECT_TRUE(stream->write(sent)); });
  EXPECT_TRUE(node.stream->read(received));
  EXPECT_TRUE(received == sent);
}

TEST_F(ListenerTest, CancellingAStreamFreesBothEnds) {
  const auto stream = open();
  const auto read_in_vain = [](Stream* end) {
    Bytes byte(1);
    EXPECT_FALSE(end->read(byte));
  };
  std::jthread near(read_in_vain, stream.get());
  std::jthread far(read_in_vain, node.stream.get());
  stream->cancel();
}

TEST(Address, ParsesWhatItPrints) {
  for (const std::string text : {"gull:7000", "10.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(to_string(parse_address(text).value()), text);
  }
  for (const char* text : {"gull", "7000", "gull:", "gull:65536", "gull:1x"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
}

TEST(Key, SurvivesHex) {
  const Key key = Key::random();
  EXPECT_EQ(Key::from_hex(key.to_hex() + "\n")->sign("test", {}), key.sign("test", {}));
  EXPECT_FALSE(Key::from_hex(std::string(64, 'g')));
}

}  // namespace
}  // namespace ferry::net
