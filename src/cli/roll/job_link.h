// How the processes of a roll read and write the job's ledger.
#pragma once

#include "cli/reach.h"
#include "protocol/roll/view.h"

namespace ferry::cli {

class JobLink {
 public:
  explicit JobLink(Contact contact) : contact_(std::move(contact)) {}

  // Nothing while the job gives no settled answer, as when its root changes. An error if the job is
  // over, or has given none for long. A view lasts until the next call.
  Result<std::optional<protocol::roll::View>> view();
  Result<protocol::roll::View> await_view();
  void write(const protocol::roll::Write& write) const;  // after a view

  const Contact& contact() const { return contact_; }
  const std::string& name_of(NodeId node) const { return contact_.nodes.at(node).name; }

 private:
  Contact contact_;
  protocol::tree::Overview overview_;
  protocol::ledger::Ledger ledger_;
  Instant viewed_at_ = Clock::now();
};

// Runs the loop for that long, or until a handler stops it.
void run_for(net::Loop& loop, Duration length);

}  // namespace ferry::cli
