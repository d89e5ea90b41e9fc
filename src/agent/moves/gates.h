// The gates of this node's ranks; see docs/internals/gate.md. A closed gate travels with its rank,
// and stays closed after an abort. All callbacks run later, from the loop.
#pragma once

#include <map>

#include "agent/context.h"
#include "agent/hosting/ranks.h"
#include "base/lifetime.h"
#include "net/file_worker.h"

namespace ferry::agent {

class Gates {
 public:
  Gates(Context& context, Ranks& ranks) : context_(context), ranks_(ranks) {}

  // For all running ranks of one group. `disks` is the destination's Restorer::disks(), and
  // `declared` has the job's and the drain's directories. An error says why the group cannot be
  // parted, and its gates then open again. `may_be_slow` is as for image::close_gate().
  void close(const std::vector<Rank>& group, const Bytes& disks,
             const DeclaredDirectories& declared, bool may_be_slow,
             const std::function<void(Result<>)>& done);

  // A call that has waited is then made. A rank that is frozen is opened when it thaws.
  void open(Rank rank);
  void ease(Rank rank);  // likewise, for the calls of image::may_pass_eased_gate()

  bool is_closed(Rank rank) const;
  bool is_holding(Rank rank) const;  // one of its threads waits at the gate

  // Calls `held` once, when is_holding() is true. It replaces an earlier callback for that rank.
  void await_hold(Rank rank, const net::Task& held);

 private:
  using Done = std::function<void(Result<>)>;

  // Each rank's orders are carried out in turn, and beside those of the others.
  struct Helper {
    explicit Helper(net::Loop& loop)
        : worker(loop, net::ThreadStart::with_first_work), timer(loop) {}
    net::FileWorker worker;
    net::Timer timer;
    std::size_t tasks = 0;
    bool is_opening = false;  // by the latest order
  };

  Helper& helper_of(Rank rank);
  void run(Rank rank, std::function<Result<>()> work, const Done& done);
  void drop_if_idle(Rank rank);
  void check_group(const std::vector<Rank>& group, bool may_be_slow, const Done& done);

  Context& context_;
  Ranks& ranks_;
  std::map<Rank, Helper> helpers_;  // while they have work
  Lifetime lifetime_;
};

}  // namespace ferry::agent
