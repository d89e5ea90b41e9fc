// Finds the files that a running group has changed in one root of its store, and sends them ahead;
// see early_copies.h. All these calls block, and one thread at a time may make them.
#pragma once

#include "image/home/early_look.h"
#include "image/local/writers.h"

namespace ferry::image::home {

class EarlySender {
 public:
  EarlySender(local::StoredRoot stored, std::function<std::uint64_t()> free_memory_bytes)
      : stored_(std::move(stored)), free_memory_bytes_(std::move(free_memory_bytes)) {}

  struct Look {
    bool has_news = false;  // the first node should hear from this store
    Duration pause{};       // before the next look, so that looks take a small part of a core
  };
  Result<Look> look(std::span<const int> ranks);  // their processes

  Result<> send(Stream& stream);  // what look() has found; meets take_early_copies()

  // After each look() that has had news. For each file that the first node has in an outdated
  // version or lacks, and that no earlier call has named, it gives "PATH (why)".
  std::vector<std::string> finish();

 private:
  struct Sent {
    local::FileState offered;  // the last version that the node has answered for
    bool has_digest = false;
    bool is_taken = false;
    bool is_doubtful = false;  // its times might not show a later change
    bool was_declined = false;
    Instant answered;
    Instant next_transfer;
    std::optional<Instant> busy_since;
  };
  struct Pending {
    std::string path;
    std::optional<std::uint64_t> digest;
    bool is_doubtful = false;
  };

  Result<bool> find_news(std::span<const int> ranks);
  Result<> guard_against_cleaners();
  void drop_outlived_decoys();
  void note_removals(local::FileStates removed);
  void find_writers_if_due(std::span<const int> ranks);
  std::optional<Pending> check(const std::string& path, const EarlyOffer& offer);
  std::vector<Pending> find_pending(const EarlyOffer& offer);
  bool needs_round(const std::vector<Pending>& pending) const;
  void hold_files();
  Result<Fd> open(const OfferedFile& file) const;
  bool is_overdue() const;
  void note_progress();
  bool knows_all_of(const std::vector<local::EarlyCopy>& held);
  Result<> send_files(Stream& stream);
  void note_answers(const std::vector<Answer>& answers, bool is_postponed);

  local::StoredRoot stored_;
  std::function<std::uint64_t()> free_memory_bytes_;
  Fd top_;
  StoreWalk walk_;                     // the last
  Duration answered_until_{};          // the first node has heard of all changes before this time
  bool has_offered_ = false;           // this store, or an earlier one
  bool has_offered_removals_ = false;  // this store
  std::optional<Instant> waiting_since_;  // in vain, for the files to rest
  local::Writers writers_;
  Instant next_search_;          // for those
  Duration search_cpu_time_{};   // during this look
  Duration reading_cpu_time_{};  // likewise
  std::map<std::string, Sent> sent_;
  std::vector<OfferedFile> offer_;
  std::set<std::string> doubtful_;  // of those
  std::map<std::string, Fd> held_;  // of those, since the ranks may give their names to later ones
  local::FileStates removed_;       // of what has left, in the last walk
  std::optional<Duration> names_seen_;         // the store had all the rest at this time
  std::vector<std::string> freed_;             // as the first node has last said
  std::map<std::string, Instant> gone_since_;  // of the files that still have decoys
  std::set<std::string> told_;
  std::vector<std::string> to_tell_;
};

}  // namespace ferry::image::home
