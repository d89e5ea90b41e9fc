// The result of a `ferry drain`, `undrain` or `move`. It is gathered from the agents, and printed
// for the user.
#pragma once

#include "cli/history/entry.h"
#include "cli/moves/dispatch.h"

namespace ferry::cli {

class Summary {
 public:
  // With `nodes_stay_on` it is no failure that a drained node may not lose power.
  explicit Summary(bool json, bool nodes_stay_on = false)
      : json_(json), nodes_stay_on_(nodes_stay_on) {}

  // Whether that node has carried out its order.
  bool add(const Contact& contact, NodeId node, const Result<move::Completion>& completion);
  // Whether that node may have got its order though it did not answer.
  bool add_if_unanswered(const std::string& node, const Error& error);
  // `state` is text such as "n1 is drained".
  void add_must_stay_on(const std::string& node, std::string_view state, std::string_view reason);
  // For a command that would open the node. `why_closed` is empty if it has.
  void add_opening(std::string_view node, std::string_view why_closed);
  void add_failure(std::string failure) { failures_.push_back(std::move(failure)); }
  void add_remark(std::string remark) { remarks_.push_back(std::move(remark)); }
  void add_forecast(Json forecast) { forecasts_.push_back(std::move(forecast)); }

  bool has_objection() const { return !failures_.empty() || !must_stay_on_.empty(); }

  // Returns the exit status.
  int print() const;
  int print_failure(const Error& error);

 private:
  struct Attempt {
    Json move;
    bool superseded = false;  // refused, and then tried again
  };

  void show(const std::string& text) const;
  std::string to_json() const;

  bool json_;
  bool nodes_stay_on_;
  Instant began_ = Clock::now();
  std::vector<Attempt> attempts_;
  std::vector<Json> forecasts_;  // of a dry run
  std::vector<std::string> failures_;
  std::vector<std::string> remarks_;
  std::vector<std::string> must_stay_on_;
  std::vector<std::string> unanswered_;  // the nodes whose attempts are unknown
};

}  // namespace ferry::cli
