#include "agent/link_broker/outgoing_call.h"

#include <gtest/gtest.h>

namespace ferry::agent {
namespace {

class OutgoingCallTest : public testing::Test {
 protected:
  OutgoingCallTest() {
    auto [near_end, far_end] = make_local_line({}, {}).value();
    callee = std::move(far_end);
    call.await_answer(std::move(near_end));
  }

  template <class Kind>
  bool ends_in() {
    net::Timer limit(loop);
    limit.after(60s, [this] { loop.stop(); });
    loop.run();
    return std::holds_alternative<Kind>(progress);
  }

  net::Loop loop;
  net::Credentials credentials{7, net::Key::random()};
  Hello hello = seal_call(credentials, {});
  OutgoingCall::Progress progress;
  OutgoingCall call{loop, credentials.key, hello, [this](const OutgoingCall::Progress& made) {
                      progress = made;
                      loop.stop();
                    }};
  Line callee;
};

TEST_F(OutgoingCallTest, LeavesTheFirstFrameForTheRank) {
  const Bytes welcome = encode(protocol::Welcome{welcome_proof(credentials.key, hello), 5});
  write_at_once(callee, ByteView(welcome).first(3));
  net::Timer rest(loop);
  rest.after(1ms, [&] {
    write_at_once(callee, ByteView(welcome).subspan(3));
    write_at_once(callee, as_bytes("frame"));
    callee = {};
  });
  ASSERT_TRUE(ends_in<protocol::Welcome>());
  EXPECT_EQ(read_to_end(call.take_line().socket.get()).value(), "frame");
}

TEST_F(OutgoingCallTest, ReadsARefusalThatIsFollowedByTheClose) {
  write_at_once(callee, seal_refusal(credentials.key, hello, {}));
  callee = {};
  EXPECT_TRUE(ends_in<protocol::directory::Refusal>());
}

TEST_F(OutgoingCallTest, AStrangerThatEchoesIsAMiss) {
  write_at_once(callee, hello);
  EXPECT_TRUE(ends_in<OutgoingCall::Missed>());
}

TEST_F(OutgoingCallTest, ADeclineIsReportedAsClosed) {
  callee = {};
  EXPECT_TRUE(ends_in<OutgoingCall::Closed>());
}

}  // namespace
}  // namespace ferry::agent
