// How a link proves the job's key. The caller signs its hello, and the callee's signature covers
// that hello. Every hello is unique, so neither signature can be reused.
#pragma once

#include <optional>

#include "net/listener.h"
#include "protocol/directory/messages.h"

namespace ferry::agent {

using Hello = std::array<std::byte, net::link_hello_bytes>;

Hello seal_call(const net::Credentials& credentials, const protocol::directory::Call& call);

// Nothing if the hello is forged, or of another job or version.
std::optional<protocol::directory::Call> open_call(const net::Credentials& credentials,
                                                   ByteView unchecked_hello);

// Ties a hello to the connection with these ends. On any other, such as a relay's, it does not fit.
// A hello that is not tied fits all.
Hello tie_hello(const net::Key& key, const Hello& hello, std::string_view ends);
bool is_tied(const Hello& hello);
bool hello_fits(const net::Key& key, const Hello& hello, std::string_view ends);

// What the called rank puts in its Welcome.
net::Signature welcome_proof(const net::Key& key, const Hello& hello);

Bytes seal_refusal(const net::Key& key, const Hello& hello,
                   const protocol::directory::Refusal& refusal);

// Frames may follow a Welcome, and only the rank may read them. So this says exactly how many more
// bytes to read.
struct Incomplete {
  std::size_t missing_bytes = 0;
};
struct Forged {};
using Answer = std::variant<Incomplete, Forged, protocol::Welcome, protocol::directory::Refusal>;
Answer open_answer(const net::Key& key, const Hello& hello, ByteView bytes_so_far);

}  // namespace ferry::agent
