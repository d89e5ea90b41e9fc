// The options that `ferry drain`, `undrain` and `move` share.
#pragma once

#include "cli/command_line.h"
#include "cli/directory_options.h"
#include "cli/moves/dispatch.h"

namespace ferry::cli {

struct MoveArguments {
  std::vector<std::string> operands;
  std::string job;
  bool json = false;
  bool here = false;
  std::vector<std::string> to;
  std::optional<double> timeout_seconds;
  std::optional<std::string> bandwidth;
  bool dry_run = false;
  bool oversubscribe = false;
  std::string reason;
  std::vector<std::string> accept;
  DeclaredDirectories directories;
  std::string method = "auto";
  std::string holder;

  void declare_basics(Syntax& syntax);
  void declare_here(Syntax& syntax);
  void declare_holder(Syntax& syntax);
  void declare_move_options(Syntax& syntax);

  // Everything but the destinations, so that bad usage is reported before the job is searched for.
  Result<move::MoveOptions> move_options(std::string cause) const;

  Result<protocol::ledger::Party> party() const;

  // Fails if --here is given with words that are for one job.
  Result<> check_here() const;

  // When to stop waiting for agents that should have timed out by themselves.
  Instant limit() const;
};

Result<move::Method> parse_method(const std::string& name);

// Each word is a name or a host list. In the order given, without repeats.
Result<std::vector<NodeId>> find_nodes(const Contact& contact, std::span<const std::string> words);
Result<NodeId> find_one_node(const Contact& contact, const std::string& word);

}  // namespace ferry::cli
