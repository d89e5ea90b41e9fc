// An agent in a container carries only the local files that the container shows. So it has its
// helper outside name some of the others.
#pragma once

#include "agent/context.h"
#include "agent/tree/tree.h"
#include "net/worker.h"
#include "protocol/home/messages.h"

namespace ferry::agent::home {

Bytes answer_about_hidden_files(ByteView question);  // in the helper

// None without a prefix. Blocks.
Result<std::vector<std::string>> find_hidden_files(const protocol::home::Look& look);

// Finds them when the node joins a job.
class HiddenFiles {
 public:
  HiddenFiles(const Context& context, Tree& tree);

  // Unless the helper has found that there are none, this is not empty.
  const std::string& description() const { return description_; }
  void on_departure();  // of a rank

 private:
  void warn_if_due();

  const Context& context_;
  Tree& tree_;
  net::Worker worker_;
  std::string description_;
  bool has_answer_ = false;
  bool has_rank_left_ = false;
};

}  // namespace ferry::agent::home
