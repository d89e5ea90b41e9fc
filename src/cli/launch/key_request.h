// How an agent gets its key from the process that has started it. The agent prints one line:
// key_request, its node's name and a public key. The answer is a line on its standard input: that
// public key, and the key encrypted to it. srun gives every answer to every agent.
#pragma once

#include "net/key.h"

namespace ferry::cli {

constexpr std::string_view key_request = "ferry-agent-asks";

Result<net::Key> request_key(std::string_view node_name);

Result<std::string> answer_key_request(const net::Key& key, std::string_view public_key);

}  // namespace ferry::cli
