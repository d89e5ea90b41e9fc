// How an agent gets its key from the process that has started it. The agent prints one line:
// key_request, its node's name and a public key. The answer is a line on its standard input: that
// public key, and the key encrypted to it. srun gives every answer to every agent.
//
// Both lines end with a signature under `secret`. That is all zeros unless the two have shared one.
#pragma once

#include "net/key.h"

namespace ferry::cli {

constexpr std::string_view key_request = "ferry-agent-asks";

Result<net::Key> request_key(std::string_view node_name, const net::Key& secret);

// `request` is the line's last word.
Result<std::string> answer_key_request(const net::Key& key, std::string_view request,
                                       const net::Key& secret);

// Replaces this process by the command, which reads the key on its standard input.
Result<> execute_with_key(const std::vector<std::string>& command, const net::Key& key);
Result<> execute_command(const std::vector<std::string>& command);  // likewise, with no key

}  // namespace ferry::cli
