// Questions to the root. They travel along the tree, so that the root has no more connections than
// any other node.
#pragma once

#include "protocol/tree/root_role.h"

namespace ferry::protocol::tree {

class Questions {
 public:
  Questions(MemberState& state, RootRole& root)
      : state_(state), root_(root), last_id_(state.self.incarnation / 2) {}

  std::uint64_t ask(const Question::Subject& subject);
  void withdraw(std::uint64_t id) { asked_.erase(id); }
  void pose_waiting();
  void repeat(Duration older_than);
  void handle(NodeId from, const Question& question);
  void handle(NodeId from, const Answer& answer);

  // For a member that retires. The answer to this Confirm causes no Answered action.
  void ask_for_confirmation(const Confirm& confirm) { confirmation_ = ask(confirm); }
  bool is_confirmed() const { return confirmation_ && !asked_.contains(*confirmation_); }
  void withdraw_confirmation();

 private:
  struct Asked {
    Question::Subject subject;
    Instant first;       // when it was asked
    Instant last;        // when it was last sent; valid if posed
    bool posed = false;  // sent at least once; only a Locate may have to wait for that
  };

  void pose(std::uint64_t id, Asked& asked);

  MemberState& state_;
  RootRole& root_;
  std::map<std::uint64_t, Asked> asked_;       // those without an answer; no id is above last_id_
  std::uint64_t last_id_;                      // only rises
  std::optional<std::uint64_t> confirmation_;  // the id of that Confirm, until it is withdrawn
};

}  // namespace ferry::protocol::tree
