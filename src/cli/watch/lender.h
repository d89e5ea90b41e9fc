// Where a job's borrowed machines come from, and where its nodes go back to.
#pragma once

#include "cli/watch/programs.h"
#include "protocol/borrow/changes.h"

namespace ferry::cli {

class Lender {
 public:
  using Loan = protocol::borrow::Loan;

  virtual ~Lender() = default;

  // An error's message is as in Borrower::on_refusal(). `done` may be called at once.
  virtual void ask(const protocol::borrow::Ask& wish, std::function<void(Result<Loan>)> done) = 0;
  virtual void withdraw(const std::string& /*role*/) {}
  virtual void note_joined(const Loan& /*loan*/) {}
  virtual void note_unfit(const std::string& /*machine*/) {}  // so that it does not come again

  // Whether the drained node's agent may be dismissed now.
  virtual void may_dismiss(NodeId /*node*/, std::function<void(bool)> done) { done(true); }
  // Whether the machine is this job's to release. Otherwise it only leaves the job.
  virtual bool may_release(NodeId /*node*/) const { return true; }
  virtual void note_leaving(const Loan& /*loan*/) {}  // before its place is vacated for a release
  // The job no longer has this machine, or could not take it in. `turn` is as in GiveUp::Verdict.
  virtual void release(const Loan& loan, bool has_joined, const std::string& role,
                       std::shared_ptr<const void> turn) = 0;

  // When the watch ends. Blocks.
  virtual void finish() = 0;
};

// Runs the job's --borrow-command and --release-command.
std::unique_ptr<Lender> make_command_lender(net::Loop& loop, const protocol::JobSpec& spec);

// `hand_back` has a node of the first allocation given up.
std::unique_ptr<Lender> make_slurm_lender(net::Loop& loop, const protocol::JobSpec& spec,
                                          std::function<void(NodeId)> hand_back);

}  // namespace ferry::cli
