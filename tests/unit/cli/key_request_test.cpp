#include "cli/launch/key_request.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/fd.h"
#include "base/text.h"
#include "scheduler/munge.h"

namespace ferry::cli {
namespace {

// Whether an agent that has `secret` takes the key from somebody who has `answerers`.
bool takes_key(const net::Key& secret, const net::Key& answerers) {
  const net::Key key = net::Key::random();
  const auto sockets = make_socket_pair(SOCK_STREAM);
  const auto& [ours, agents] = sockets.value();
  const pid_t agent = fork();
  if (agent == 0) {
    dup2(agents.get(), STDIN_FILENO);
    dup2(agents.get(), STDOUT_FILENO);
    const Result<net::Key> got = request_key("n0", secret);
    _exit(got && got->to_hex() == key.to_hex() ? 0 : 1);
  }
  Bytes line(key_request.size() + std::string_view(" n0 \n").size() + 128);
  EXPECT_TRUE(read_exactly(ours.get(), line));
  const std::string_view public_key = split(as_text(line), " ").back().substr(0, 64);
  const std::string request = fmt::format(
      "{}{:02x}", public_key, fmt::join(answerers.sign("key request", as_bytes(public_key)), ""));
  EXPECT_TRUE(write_all(ours.get(), as_bytes(answer_key_request(key, request, answerers).value())));
  int status = 1;
  waitpid(agent, &status, 0);
  return status == 0;
}

TEST(KeyRequest, AnAgentTakesAKeyOnlyFromAHolderOfItsSecret) {
  const net::Key secret = net::Key::random();
  EXPECT_TRUE(takes_key(secret, secret));
  EXPECT_FALSE(takes_key(secret, net::Key()));
}

TEST(KeyRequest, AShortRequestGetsNoAnswer) {
  for (const std::size_t length : {0, 1, 63, 64, 65, 128})
    EXPECT_FALSE(answer_key_request(net::Key(), std::string(length, '9'), net::Key()));
}

TEST(KeyRequest, MungesSocketIsThatOfSlurm) {
  using scheduler::munge_socket_in;
  EXPECT_EQ(munge_socket_in("AuthInfo = (null)\nAuthType = auth/munge\n"), "");
  EXPECT_EQ(munge_socket_in("AuthInfo = ttl=60,socket=/run/m\nAuthType = auth/munge\n"), "/run/m");
  EXPECT_EQ(munge_socket_in("AuthInfo = /run/m\nAuthType = auth/munge\n"), "/run/m");
  EXPECT_EQ(munge_socket_in("AuthInfo = (null)\nAuthType = auth/slurm\n"), std::nullopt);
  EXPECT_EQ(munge_socket_in(""), "");  // whoever drops Slurm's answer gains nothing
}

}  // namespace
}  // namespace ferry::cli
