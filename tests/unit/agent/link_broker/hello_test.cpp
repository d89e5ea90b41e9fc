#include "agent/link_broker/hello.h"

#include <gtest/gtest.h>

namespace ferry::agent {
namespace {

using protocol::directory::Call;
using protocol::directory::Refusal;

class HelloTest : public testing::Test {
 protected:
  template <class Kind>
  bool is(const Bytes& answer) const {
    return std::holds_alternative<Kind>(open_answer(credentials.key, hello, answer));
  }

  net::Credentials credentials{7, net::Key::random()};
  Call call{{1, {2, 3}}, {4, {5, 6}}, {8, 9}, 10};
  Hello hello = seal_call(credentials, call);
  Refusal refusal{Refusal::Reason::moved, {11, 12}};
};

TEST_F(HelloTest, CarriesTheCall) {
  EXPECT_EQ(hello[0], net::link_hello_mark);
  EXPECT_EQ(encode(open_call(credentials, hello).value()), encode(call));
}

TEST_F(HelloTest, NoBitCanBeChanged) {
  for (std::size_t bit = 0; bit < 8 * hello.size(); ++bit) {
    Hello doctored = hello;
    doctored[bit / 8] ^= std::byte(1 << bit % 8);
    EXPECT_FALSE(open_call(credentials, doctored)) << bit;
  }
}

TEST_F(HelloTest, OnceTiedItFitsOnlyItsOwnConnection) {
  EXPECT_TRUE(hello_fits(credentials.key, hello, "a:2 to b:1"));
  const Hello tied = tie_hello(credentials.key, hello, "a:1 to b:1");
  EXPECT_EQ(encode(open_call(credentials, tied).value()), encode(call));
  EXPECT_TRUE(hello_fits(credentials.key, tied, "a:1 to b:1"));
  EXPECT_FALSE(hello_fits(credentials.key, tied, "a:2 to b:1"));
}

TEST_F(HelloTest, IsWorthlessToAnotherJob) {
  EXPECT_FALSE(open_call({7, net::Key::random()}, hello));
  EXPECT_FALSE(open_call({8, credentials.key}, hello));
  EXPECT_FALSE(open_call(credentials, ByteView(hello).first(100)));
}

TEST_F(HelloTest, NoByteBehindAWelcomeIsAskedFor) {
  const Bytes welcome = encode(protocol::Welcome{welcome_proof(credentials.key, hello), 5});
  EXPECT_EQ(std::get<Incomplete>(open_answer(credentials.key, hello, {})).missing_bytes,
            welcome.size());
  EXPECT_TRUE(is<protocol::Welcome>(welcome));
}

TEST_F(HelloTest, ARefusalCannotBeChanged) {
  Bytes sealed = seal_refusal(credentials.key, hello, refusal);
  EXPECT_TRUE(is<Refusal>(sealed));
  sealed.back() ^= std::byte{1};
  EXPECT_TRUE(is<Forged>(sealed));
}

TEST_F(HelloTest, AnAnswerToAnotherCallIsWorthless) {
  ++call.serial;
  const Hello other = seal_call(credentials, call);
  EXPECT_TRUE(is<Forged>(seal_refusal(credentials.key, other, refusal)));
  EXPECT_FALSE(
      is<protocol::Welcome>(encode(protocol::Welcome{welcome_proof(credentials.key, other), 5})));
}

}  // namespace
}  // namespace ferry::agent
