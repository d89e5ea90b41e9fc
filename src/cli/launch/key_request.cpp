#include "cli/launch/key_request.h"

#include <unistd.h>

#include "base/check.h"
#include "base/fd.h"
#include "net/key_delivery.h"

namespace ferry::cli {
namespace {

// Every answer has this length, so a wrong input cannot fill the agent's memory.
constexpr std::size_t answer_bytes = 226;

}  // namespace

Result<net::Key> request_key(std::string_view node_name) {
  const net::KeyReceiver receiver;
  const std::string own = receiver.public_key() + " ";
  const std::string line = fmt::format("{} {} {}\n", key_request, node_name, receiver.public_key());
  FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(line)));
  for (Bytes answer(answer_bytes); read_exactly(STDIN_FILENO, answer);) {
    const std::string_view text = as_text(answer).substr(0, answer_bytes - 1);
    if (text.starts_with(own)) return receiver.decrypt(text.substr(own.size()));
  }
  return fail("its standard input has ended with no key; what starts an agent must pass that on");
}

Result<std::string> answer_key_request(const net::Key& key, std::string_view public_key) {
  const std::string delivery = FERRY_TRY(net::encrypt_key(key, public_key));
  std::string answer = fmt::format("{} {}\n", public_key, delivery);
  FERRY_CHECK(answer.size() == answer_bytes);
  return answer;
}

}  // namespace ferry::cli
