// Where the local files of each role of a script are. It has no I/O.
//
// The script's launchers and watches append to one log, so that none undoes another's change:
//
//   start                          the script begins again, as after a requeue
//   run JOB                        that run begins
//   ended JOB                      its ranks have ended
//   option WORD                    a run has this option, which a move of the files needs too
//   unfit MACHINE                  it has refused ranks; that counts until a machine is left
//   named ROLE ALLOCATION MACHINE  the files have their names there
//   changed ROLE                   that machine has files that no store has
//   left ROLE MACHINE JOB...       it is given up, and any files are only in those runs' stores
//   next ROLE ALLOCATION MACHINE   the stores are to be delivered there
//   lost ROLE REASON
//   anew ROLE                      the first allocation has it again, as after a requeue
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/ids.h"

namespace ferry::protocol::borrow {

struct Holder {
  std::string allocation;  // empty for no machine
  std::string machine;
  bool operator==(const Holder&) const = default;
};

struct RoleFiles {
  enum class State : std::uint8_t { none, named, in_stores, lost };
  State state = State::none;
  Holder holder;         // that has the files, or is to get them
  std::set<JobId> runs;  // that had them in their stores
  bool has_changed = false;
  std::string why_lost;
};

class RoleRecord {
 public:
  RoleRecord() = default;
  explicit RoleRecord(std::string_view log);

  RoleFiles files_of(const std::string& role) const;
  // Whether some role's files are not simply in the script's first allocation.
  bool has_moves(const std::string& first) const;
  // The role for which that machine was given up, if it has been since that run began.
  std::optional<std::string> role_that_left(const std::string& machine, JobId run) const;
  bool has_other_ended(JobId run) const;                       // since that one began
  std::string last_role_of(const std::string& machine) const;  // empty if it has left none
  const std::set<std::string>& options() const { return options_; }
  const std::set<std::string>& unfit_machines() const { return unfit_; }

  // The lines of the log.
  static std::string start();
  static std::string run(JobId job);
  static std::string ended(JobId job);
  static std::string option(const std::string& word);
  static std::string unfit(const std::string& machine);
  static std::string named(const std::string& role, const Holder& holder);
  static std::string anew(const std::string& role);
  static std::string changed(const std::string& role);
  static std::string left(const std::string& role, const std::string& machine,
                          const std::set<JobId>& runs);
  static std::string next(const std::string& role, const Holder& holder);
  static std::string lost(const std::string& role, const std::string& reason);

 private:
  struct Departure {
    std::string role;
    std::string machine;
  };

  // How many of each there were before a run.
  struct Beginning {
    std::size_t departures = 0;
    std::size_t ends = 0;
  };

  Beginning beginning_of(JobId run) const {
    return runs_.contains(run) ? runs_.at(run) : Beginning();
  }
  void apply(std::string_view line);
  void apply_to_role(std::span<const std::string_view> words);

  std::map<std::string, RoleFiles> roles_;
  std::vector<Departure> departures_;
  std::vector<JobId> ends_;
  std::map<JobId, Beginning> runs_;  // one that is missing counts as older than all
  std::set<std::string> options_;
  std::set<std::string> unfit_;
};

}  // namespace ferry::protocol::borrow
