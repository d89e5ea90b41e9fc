// Runs a job's Borrower and Changes: gets machines from a Lender, brings them in through `ferry
// replace`, and gives back the nodes that they have relieved.
#pragma once

#include "cli/reach.h"
#include "cli/watch/give_up.h"
#include "cli/watch/lender.h"
#include "net/worker.h"

namespace ferry::cli {

class Borrowing {
 public:
  using OnMachines = std::function<void(const std::vector<protocol::NodeSpec>&)>;

  // `on_machines` is to put those that are later ones into `spec` and `contact`.
  Borrowing(net::Loop& loop, const protocol::JobSpec& spec, const Contact& contact,
            std::unique_ptr<Lender> lender, OnMachines on_machines);

  void on_view(std::span<const protocol::NodeView> views);
  void finish();

 private:
  using Changes = protocol::borrow::Changes;

  struct Round {
    std::vector<protocol::ledger::Replacement> accepted;
    std::optional<std::vector<protocol::NodeSpec>> machines;  // the root's
  };
  struct Departure {
    bool releases = false;
    std::shared_ptr<const void> turn;  // as in GiveUp::Verdict
  };

  void perform_soon();
  void perform(const protocol::borrow::Ask& ask);
  void perform(const protocol::borrow::Withdraw& withdraw) { lender_->withdraw(withdraw.role); }
  void perform(const protocol::borrow::Join& join);
  void perform(const protocol::borrow::GiveBack& give_back);
  void perform(const protocol::borrow::Retire& retire);
  void perform(const protocol::borrow::Tell& tell);
  void perform(const Changes::BeginRound& begin);
  void perform(const Changes::Joined& joined);
  void perform(const Changes::NotJoined& failure);
  void perform(const Changes::Left& left);
  void perform(const Changes::NotLeft& stays);
  void end_round();
  void dismiss(NodeId node);
  void give_up(NodeId node);
  void vacate(NodeId node, Departure departure);
  void end_give_back(NodeId node);

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  const Contact& contact_;
  std::unique_ptr<Lender> lender_;
  OnMachines on_machines_;
  protocol::borrow::Borrower borrower_;
  Changes changes_{spec_};
  std::map<std::string, Lender::Loan> offers_;  // by role, until the join begins
  std::map<NodeId, Departure> departures_;      // that changes_ has
  std::shared_ptr<Round> round_;                // the worker's, until it has ended
  bool is_finishing_ = false;
  std::set<NodeId> in_touch_;
  std::map<NodeId, net::Pending> dismissals_;
  std::map<NodeId, std::string> why_kept_;  // as last said
  GiveUp give_up_{loop_, spec_};
  Programs programs_;
  net::Timer soon_;
  net::Worker worker_{loop_};
};

}  // namespace ferry::cli
