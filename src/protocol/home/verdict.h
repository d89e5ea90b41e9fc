// What the user is told about the return of a job's files, and whether the job may count as done.
#pragma once

#include <set>

#include "protocol/home/messages.h"

namespace ferry::protocol::home {

struct HolderReport {
  std::string holder;
  std::optional<std::string> failure;  // why the node could not be asked
  std::vector<Outcome> outcomes;
};

struct Verdict {
  std::vector<std::string> lines;
  bool is_complete = true;       // no store waits to give its files their names
  bool leaves_outdated = false;  // some first node has another file in place of the job's
  bool keeps_store = false;  // for a first node that may be only cut off; so the record must stay
  std::set<std::string> outdated_nodes;  // those of them whose files the group has changed

  bool is_good() const { return is_complete && !leaves_outdated; }
};

// A return that went as expected gets a line only with Detail::all.
enum class Detail : bool { surprises, all };
Verdict judge(const std::vector<HolderReport>& reports, Detail detail);

// A job that has failed keeps its own status.
std::int32_t exit_status_after(const Verdict& verdict, std::int32_t job_status);

}  // namespace ferry::protocol::home
