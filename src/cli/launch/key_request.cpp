#include "cli/launch/key_request.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include "base/check.h"
#include "base/core_dumps.h"
#include "base/fd.h"
#include "base/spawn.h"
#include "net/key_delivery.h"

namespace ferry::cli {
namespace {

// Every answer has this length, so a wrong input cannot fill the agent's memory.
constexpr std::size_t answer_bytes = 290;
constexpr std::size_t signature_digits = 2 * sizeof(net::Signature);

std::string sign(std::string_view text, const net::Key& secret) {
  return fmt::format("{}{:02x}", text, fmt::join(secret.sign("key request", as_bytes(text)), ""));
}

Result<std::string_view> without_signature(std::string_view line, const net::Key& secret) {
  const std::string_view text = line.substr(0, line.size() - signature_digits);
  if (line.size() >= signature_digits &&
      CRYPTO_memcmp(sign(text, secret).data(), line.data(), line.size()) == 0)
    return text;
  return fail("the exchange of its key is not signed as it should be");
}

}  // namespace

Result<net::Key> request_key(std::string_view node_name, const net::Key& secret) {
  const net::KeyReceiver receiver;
  const std::string own = receiver.public_key() + " ";
  const std::string line =
      fmt::format("{} {} {}\n", key_request, node_name, sign(receiver.public_key(), secret));
  FERRY_TRY(write_all(STDOUT_FILENO, as_bytes(line)));
  for (Bytes answer(answer_bytes); read_exactly(STDIN_FILENO, answer);) {
    const std::string_view text = as_text(answer).substr(0, answer_bytes - 1);
    if (!text.starts_with(own)) continue;
    return receiver.decrypt(FERRY_TRY(without_signature(text, secret)).substr(own.size()));
  }
  return fail("its standard input has ended with no key; what starts an agent must pass that on");
}

Result<std::string> answer_key_request(const net::Key& key, std::string_view request,
                                       const net::Key& secret) {
  const std::string_view public_key = FERRY_TRY(without_signature(request, secret));
  const std::string delivery = FERRY_TRY(net::encrypt_key(key, public_key));
  std::string answer = sign(fmt::format("{} {}", public_key, delivery), secret) + '\n';
  FERRY_CHECK(answer.size() == answer_bytes);
  return answer;
}

Result<> execute_with_key(const std::vector<std::string>& command, const net::Key& key) {
  const Pipe pipe = FERRY_TRY(make_pipe());
  FERRY_TRY(write_all(pipe.write_end.get(), as_bytes(key.to_hex())));
  dup2(pipe.read_end.get(), STDIN_FILENO);
  return execute_command(command);
}

Result<> execute_command(const std::vector<std::string>& command) {
  const std::vector<char*> arguments = pointers_to(command);
  const rlimit core_limit = first_core_limit();
  setrlimit(RLIMIT_CORE, &core_limit);
  execvp(arguments[0], arguments.data());
  auto failure = fail_errno("cannot run {}", command[0]);
  forbid_core_dumps();
  return failure;
}

}  // namespace ferry::cli
