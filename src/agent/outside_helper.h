// An agent that runs under a prefix, as in a container, leaves a helper outside. That does for it
// what concerns the node as a whole. See journal/bugs/container-hides-files.md.
#pragma once

#include "net/socket.h"

namespace ferry::agent {

// Outside, in a process with one thread. The result stays open in the programs that this executes,
// and the helper exits once they have all closed it. `answer` serves ask_outside().
Result<Fd> start_outside_helper(const std::function<Bytes(ByteView)>& answer);

// Inside, before any thread starts. The runtime may have closed `socket`.
void use_outside_helper(int socket);
bool is_under_prefix();

Result<std::string> ask_outside(ByteView question);  // blocks

// As net::run_program(), but outside if there is a helper.
[[nodiscard]] net::Pending run_on_node(net::Loop& loop, std::vector<std::string> arguments,
                                       std::function<void(Result<std::string>)> done,
                                       net::Task on_first_output = {});

}  // namespace ferry::agent
