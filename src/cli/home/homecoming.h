// The launcher's part in bringing a job's local files back to their first nodes.
#pragma once

#include "agent/home/store_log.h"
#include "cli/console/console.h"
#include "cli/home/gathering.h"
#include "cli/rejoin/role_locks.h"

namespace ferry::cli {

class Homecoming {
 public:
  // From now on, it keeps the launcher's record for `ferry recover`. `spec` and `console` must
  // outlive it.
  Homecoming(net::Loop& loop, const protocol::JobSpec& spec, const net::Credentials& credentials,
             const Console& console, bool has_predecessor);

  // Once the job is over: runs the loop until the files are back, tells the user what was not as
  // expected, and returns the status to exit with.
  int finish(int job_status);
  const agent::home::StoreTable& stores() const { return stores_; }  // as finish() has left them

  // From a handler: ends finish() at once.
  void interrupt();
  void stop_waiting_for_silent() { is_hurried_ = true; }

 private:
  void take_roles(const RoleLocks& locks, const agent::home::StoreTable& stores);
  CallSetting setting(const agent::home::StoreTable& stores) const;
  void note_reports();
  std::set<std::string> nodes_with_news() const;
  protocol::home::Verdict gather(agent::home::StoreTable& stores, bool waits_out_silence);
  std::optional<Gathering::Reports> ask(const std::vector<NodeId>& holders,
                                        const CallSetting& calls, agent::home::StoreTable& stores);
  void wait_for_silent_holders(Gathering::Reports& reports, agent::home::StoreTable& stores);

  net::Loop& loop_;
  const protocol::JobSpec& spec_;
  net::Credentials credentials_;
  const Console& console_;
  bool has_predecessor_;  // an earlier launcher, which may have left its record
  std::shared_ptr<agent::home::StoreLog> log_;
  Fd mark_;  // for `ferry stop`
  net::Timer record_timer_;
  agent::home::StoreTable written_;  // what `log_` is known to have put on record
  agent::home::StoreTable stores_;
  std::optional<protocol::JobSpec> called_;  // the machines as the holders were told of them
  Gathering::Reports reports_;
  bool is_interrupted_ = false;
  bool is_hurried_ = false;
};

}  // namespace ferry::cli
