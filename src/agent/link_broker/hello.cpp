#include "agent/link_broker/hello.h"

#include <algorithm>

#include "base/check.h"

namespace ferry::agent {
namespace {

using protocol::directory::Call;
using protocol::directory::Refusal;

// A hello is this struct, padding with zeros, the tie, and the signature of all three.
struct Opening {
  std::byte mark = net::link_hello_mark;
  std::uint32_t version = protocol::wire_version;
  JobId job = 0;
  Call call;
};
constexpr std::size_t signed_bytes = net::link_hello_bytes - sizeof(net::Signature);

using Tie = std::array<std::byte, 16>;  // zeros if there is none
constexpr std::size_t tie_offset = signed_bytes - sizeof(Tie);

Tie tie_for(const net::Key& key, std::string_view ends) {
  const net::Signature signature = key.sign("link ends", as_bytes(ends));
  return *decode<Tie>(ByteView(signature).first(sizeof(Tie)));
}

Tie tie_of(const Hello& hello) {
  return *decode<Tie>(ByteView(hello).subspan(tie_offset, sizeof(Tie)));
}

Hello signed_hello(const net::Key& key, Hello hello) {
  const auto signature = key.sign("link hello", ByteView(hello).first(signed_bytes));
  std::ranges::copy(signature, hello.begin() + signed_bytes);
  return hello;
}

struct SealedRefusal {
  net::Signature signature{};
  Refusal refusal;
};

template <class T>
std::size_t encoded_bytes() {
  static const std::size_t size = encode(T{}).size();
  return size;
}

net::Signature sign_refusal(const net::Key& key, const Hello& hello, const Refusal& refusal) {
  Bytes message = encode(refusal);
  message.insert(message.end(), hello.begin(), hello.end());
  return key.sign("link refusal", message);
}

}  // namespace

Hello seal_call(const net::Credentials& credentials, const Call& call) {
  const Bytes opening = encode(Opening{.job = credentials.job, .call = call});
  FERRY_CHECK(opening.size() <= tie_offset);
  Hello hello{};
  std::ranges::copy(opening, hello.begin());
  return signed_hello(credentials.key, hello);
}

Hello tie_hello(const net::Key& key, const Hello& hello, std::string_view ends) {
  Hello tied = hello;
  std::ranges::copy(tie_for(key, ends), tied.begin() + tie_offset);
  return signed_hello(key, tied);
}

bool is_tied(const Hello& hello) {
  return tie_of(hello) != Tie{};
}

bool hello_fits(const net::Key& key, const Hello& hello, std::string_view ends) {
  return !is_tied(hello) || tie_of(hello) == tie_for(key, ends);
}

std::optional<Call> open_call(const net::Credentials& credentials, ByteView unchecked_hello) {
  if (unchecked_hello.size() != net::link_hello_bytes) return std::nullopt;
  const auto found = decode<net::Signature>(unchecked_hello.subspan(signed_bytes));
  const auto expected = credentials.key.sign("link hello", unchecked_hello.first(signed_bytes));
  if (!net::equal_in_constant_time(*found, expected)) return std::nullopt;
  const auto opening = decode<Opening>(unchecked_hello.first(encoded_bytes<Opening>()));
  if (!opening || opening->version != protocol::wire_version || opening->job != credentials.job) {
    return std::nullopt;
  }
  return opening->call;
}

net::Signature welcome_proof(const net::Key& key, const Hello& hello) {
  return key.sign("link welcome", hello);
}

Bytes seal_refusal(const net::Key& key, const Hello& hello, const Refusal& refusal) {
  return encode(SealedRefusal{sign_refusal(key, hello, refusal), refusal});
}

// A refusal is longer than a Welcome. So if the bytes are not a valid Welcome, more must be read.
Answer open_answer(const net::Key& key, const Hello& hello, ByteView bytes_so_far) {
  const std::size_t size = bytes_so_far.size();
  const std::size_t welcome_bytes = encoded_bytes<protocol::Welcome>();
  const std::size_t refusal_bytes = encoded_bytes<SealedRefusal>();
  if (size < welcome_bytes) return Incomplete{welcome_bytes - size};
  const auto welcome = decode<protocol::Welcome>(bytes_so_far);
  if (welcome && net::equal_in_constant_time(welcome->proof, welcome_proof(key, hello))) {
    return *welcome;
  }
  if (size < refusal_bytes) return Incomplete{refusal_bytes - size};
  const auto sealed = decode<SealedRefusal>(bytes_so_far);
  if (sealed &&
      net::equal_in_constant_time(sealed->signature, sign_refusal(key, hello, sealed->refusal))) {
    return sealed->refusal;
  }
  return Forged{};
}

}  // namespace ferry::agent
