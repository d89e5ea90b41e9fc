// The command's part in bringing local files back; see protocol/home/messages.h.
#pragma once

#include <map>

#include "cli/home/node_call.h"
#include "protocol/home/verdict.h"

namespace ferry::cli {

class Gathering {
 public:
  // Puts the setting's question to these nodes, and adds what they know to `stores`, which must
  // outlive this. `done` gets a report for each, in the same order. A node's failure counts only if
  // it still owes a store then, or is in `must_answer`.
  using Reports = std::vector<protocol::home::HolderReport>;
  Gathering(net::Loop& loop, CallSetting setting, protocol::home::StoreTable& stores,
            std::vector<NodeId> holders, std::set<std::string> must_answer,
            std::function<void(Reports)> done);

 private:
  void call(const std::vector<NodeId>& nodes, net::Task then);
  void call_more();
  void ask_holders(const std::vector<NodeId>& nodes, net::Task then);
  void ask_first(const std::vector<NodeId>& nodes);
  void follow_replacements();
  void finish_step();
  std::vector<NodeId> first_nodes_of(const protocol::home::HolderReport& report) const;
  void call_first_nodes();
  void ask_holders_in_turn();
  bool awaits_own_files(const std::string& holder) const;
  void choose_refuges();
  std::vector<NodeId> choose_heirs(std::vector<NodeId> spares);
  protocol::home::Gather question_for(const protocol::home::HolderReport& report) const;
  void finish();

  net::Loop& loop_;
  CallSetting setting_;  // only its machines change
  protocol::home::StoreTable& stores_;
  std::vector<NodeId> holders_;
  std::set<std::string> must_answer_;
  std::function<void(Reports)> done_;
  Reports reports_;
  std::map<std::string, NodeId> refuges_;  // by holder; see Gather
  std::set<NodeId> early_holders_;  // that give no names to other nodes' files in the present step
  std::set<NodeId> uncalled_;
  std::map<NodeId, NodeCall> calls_;
  std::size_t awaited_ = 0;  // calls or answers, in the present step
  net::Task then_;
  net::Timer next_step_;
};

// These run one on a loop of its own.
Result<Gathering::Reports> gather_from(const std::vector<NodeId>& nodes, const CallSetting& setting,
                                       protocol::home::StoreTable& stores,
                                       const std::set<std::string>& must_answer);
Result<Gathering::Reports> gather_from_all(const CallSetting& setting,
                                           protocol::home::StoreTable& stores,
                                           const std::set<std::string>& must_answer);

// The nodes of a Slurm job that are not in its allocation now. If Slurm does not answer, those
// that are `known` to be outside. None if the allocation has ended.
std::set<std::string> nodes_outside_allocation(const protocol::JobSpec& spec,
                                               const std::set<std::string>& known = {});

}  // namespace ferry::cli
