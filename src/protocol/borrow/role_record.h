// Where the local files of each role of a script are. It has no I/O.
//
// The script's launchers and watches append to one log, so that none undoes another's change:
//
//   start                          the script begins again, as after a requeue
//   run JOB                        that run begins
//   option WORD                    a run has this option, which a move of the files needs too
//   unfit MACHINE                  it has refused ranks; that counts until a machine is left
//   named ROLE ALLOCATION MACHINE  the files have their names there
//   changed ROLE                   that machine has files that no store has
//   left ROLE MACHINE              it is given up, and the files are only in stores
//   empty ROLE MACHINE             likewise, and there were no files
//   next ROLE ALLOCATION MACHINE   the stores are to be delivered there
//   lost ROLE REASON
#pragma once

#include <map>
#include <set>
#include <span>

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
  Holder holder;  // that has the files, or is to get them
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
  // Whether that run's store from that machine has files that the role has nowhere else.
  bool has_left(const std::string& role, const std::string& machine, JobId run) const;
  std::string last_role_of(const std::string& machine) const;  // empty if it has left none
  const std::set<std::string>& options() const { return options_; }
  const std::set<std::string>& unfit_machines() const { return unfit_; }

  // The lines of the log.
  static std::string start();
  static std::string run(JobId job);
  static std::string option(const std::string& word);
  static std::string unfit(const std::string& machine);
  static std::string named(const std::string& role, const Holder& holder);
  static std::string changed(const std::string& role);
  static std::string left(const std::string& role, const std::string& machine, bool had_files);
  static std::string next(const std::string& role, const Holder& holder);
  static std::string lost(const std::string& role, const std::string& reason);

 private:
  struct Departure {
    std::string role;
    std::string machine;
  };

  void apply(std::string_view line);
  void apply_to_role(std::span<const std::string_view> words);

  std::map<std::string, RoleFiles> roles_;
  std::vector<Departure> departures_;
  std::map<JobId, std::size_t> runs_;  // how many departures there were before each
  std::set<std::string> options_;
  std::set<std::string> unfit_;
};

// Of the stores that have left a role's machines, and have not been delivered.
enum class Stores : std::uint8_t { none, of_ended_run, of_live_run };

enum class Start : std::uint8_t {
  on_holder,
  on_any_machine,  // the role has no files
  after_run,       // which has yet to deliver them
  after_recovery,  // that run has ended without doing so
  never,
};
// `is_held`: the script still has the recorded holder.
Start judge_start(const RoleFiles& files, bool is_held, Stores stores);

// Whether the holder's disk may have files of the role under their names.
bool may_have_names(const RoleFiles& files, Stores stores);

}  // namespace ferry::protocol::borrow
