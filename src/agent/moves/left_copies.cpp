#include "agent/moves/left_copies.h"

#include "base/log.h"
#include "image/files/stale_copy.h"

namespace ferry::agent {
namespace {

LeftCopies::Copies take(std::map<Rank, LeftCopies::Copies>& by_rank) {
  LeftCopies::Copies all;
  for (auto& [rank, copies] : std::exchange(by_rank, {}))
    std::ranges::move(copies, std::back_inserter(all));
  return all;
}

}  // namespace

void LeftCopies::add(Rank rank, Copies copies) {
  forget(rank);
  for (image::LeftCopy& copy : copies)
    (copy.written ? by_rank_ : directories_)[rank].push_back(std::move(copy));
  ++departures_;
}

void LeftCopies::forget(Rank rank) {
  by_rank_.erase(rank);
  directories_.erase(rank);
}

LeftCopies::Copies LeftCopies::take_all() {
  return take(by_rank_);
}

LeftCopies::Copies LeftCopies::end_departure(bool node_is_empty) {
  return --departures_ == 0 && node_is_empty ? take(directories_) : Copies();
}

void LeftCopies::rename(const Copies& copies) {
  Copies files;
  Copies directories;
  std::ranges::partition_copy(copies, std::back_inserter(files), std::back_inserter(directories),
                              &image::LeftCopy::written);
  for (const Error& failure : image::rename_left_copies(files))
    say("{}; it is out of date, so remove it", failure.message);
  image::remove_left_directories(directories);
}

}  // namespace ferry::agent
