// What the user is told about the return of a job's files, and whether the job may count as done.
#pragma once

#include "protocol/home/messages.h"
#include "protocol/home/store_table.h"

namespace ferry::protocol::home {

struct HolderReport {
  std::string holder;
  std::optional<std::string> failure;  // why the node could not be asked
  std::vector<Outcome> outcomes;
  bool has_answered = false;
  bool is_silent = false;              // its agent may only be cut off or paused
  std::vector<NodeSpec> machines;      // as in Gathered
  std::vector<std::string> old_files;  // likewise
};

struct Verdict {
  std::vector<std::string> lines;
  bool is_complete = true;       // no store waits to give its files their names
  bool leaves_outdated = false;  // some first node has another file in place of the job's
  std::map<std::string, std::string> heirs;  // by gone first node: where its files have their names
  std::set<std::string> contested;  // those of them of whose files one has not got its name there

  bool is_good() const { return is_complete && !leaves_outdated; }
};

// Closes the entries of the holders that the user has called gone, unless they have answered.
void give_up_silent_holders(const std::vector<HolderReport>& reports, const Gather& question,
                            StoreTable& stores);

// Leaves out the failures of nodes that owe nothing and need not answer, and what a node has said
// about a store that is no longer owed, as when another node on its disk has taken it.
std::vector<HolderReport> without_harmless_trouble(std::vector<HolderReport> reports,
                                                   const StoreTable& stores,
                                                   std::set<std::string> must_answer);

// A return that went as expected gets a line only with Detail::all. Whatever the reports say,
// the verdict is not complete while `stores` has one whose files have no names.
enum class Detail : bool { surprises, all };
Verdict judge(const std::vector<HolderReport>& reports, const StoreTable& stores, Detail detail);

// A job that has failed keeps its own status.
std::int32_t exit_status_after(const Verdict& verdict, std::int32_t job_status);

}  // namespace ferry::protocol::home
