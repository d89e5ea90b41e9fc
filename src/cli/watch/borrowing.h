// Runs a job's Borrower: gets machines from a Lender, brings them in through `ferry replace`, and
// gives back the nodes that they have relieved.
#pragma once

#include "cli/reach.h"
#include "cli/watch/give_up.h"
#include "cli/watch/lender.h"

namespace ferry::cli {

class Borrowing {
 public:
  // `on_change` is called when the job's machines may have changed, and is to update `spec`.
  Borrowing(net::Loop& loop, const protocol::JobSpec& spec, const Contact& contact,
            std::unique_ptr<Lender> lender, net::Task on_change);

  void on_view(std::span<const protocol::NodeView> views);
  void finish();

 private:
  struct Offer {
    Lender::Loan loan;
    std::optional<std::pair<NodeId, Generation>> place;  // as it was before the join
  };

  void release_unless_joined(const std::string& role, const Offer& offer);
  void perform_soon();
  void perform(const protocol::borrow::Ask& ask);
  void perform(const protocol::borrow::Withdraw& withdraw) { lender_->withdraw(withdraw.role); }
  void perform(const protocol::borrow::Join& join);
  void perform(const protocol::borrow::GiveBack& give_back);
  void perform(const protocol::borrow::Retire& retire);
  void perform(const protocol::borrow::Tell& tell);
  void give_up(NodeId node);
  Result<> vacate(NodeId node, bool releases);
  void end_give_back(NodeId node);

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  const Contact& contact_;
  std::unique_ptr<Lender> lender_;
  net::Task on_change_;
  protocol::borrow::Borrower borrower_;
  std::map<std::string, Offer> offers_;  // by role, until the join has ended
  std::set<NodeId> in_touch_;
  std::map<NodeId, net::Pending> dismissals_;
  std::map<NodeId, std::string> why_kept_;  // as last said
  GiveUp give_up_{loop_, spec_};
  Programs programs_;
  net::Timer soon_;
};

}  // namespace ferry::cli
