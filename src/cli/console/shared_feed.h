// Feeds every rank with all of standard input, as Slurm's srun does. Each reads at its own pace.
#pragma once

#include <map>
#include <set>

#include "cli/console/feed.h"

namespace ferry::cli {

class SharedFeed {
 public:
  SharedFeed(net::Loop& loop, Incarnation launcher, bool is_first, std::uint32_t rank_count,
             Feed::Send send);

  void take(protocol::output::InputWanted wanted);

 private:
  class Spool;

  void serve(Rank rank);
  void fetch(Rank rank, const protocol::InputSource& source);
  void fill_spool();
  void drop_what_all_have();
  void stop(std::string_view why);

  Incarnation launcher_;
  bool is_first_;  // of the job's launchers
  std::uint32_t rank_count_;
  Feed::Send send_;
  std::map<Rank, protocol::output::Feeder> feeders_;
  std::set<Rank> fetching_;
  std::set<Rank> starved_;                // they have had all that is in the spool
  std::shared_ptr<StandardInput> input_;  // shared, because a read may outlive this object
  std::shared_ptr<Spool> spool_;          // of input that cannot be read again
  std::uint64_t spooled_bytes_ = 0;
  bool has_ended_ = false;
  bool is_filling_ = false;
  bool has_stopped_ = false;
  net::Worker filler_;  // may wait for a pipe for ever
  net::Worker fetcher_;
};

}  // namespace ferry::cli
