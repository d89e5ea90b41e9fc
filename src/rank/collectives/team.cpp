#include "rank/collectives/team.h"

#include "base/check.h"
#include "base/timeouts/rank.h"

namespace ferry::rank::collectives {

Team::Team(Carrier& carrier, std::pmr::memory_resource& memory)
    : carrier_(carrier), memory_(memory), mates_(&memory), copies_(&memory) {}

bool Team::try_map_board(int file, int seat_count, int own_seat) {
  std::byte* const start =
      mapping_.emplace(file, Board::common_bytes + seat_count * Board::seat_bytes).start();
  if (start != nullptr) board_.emplace(start, seat_count, own_seat);
  return has_board();
}

void Team::leave_board() {
  if (!board_) return;
  board_->close();
  wake_sleepers();
  copy_unread_posts();
  board_.reset();
  mapping_.reset();
}

// A rank that does not know its place yet copies every post. Those are a barrier's, and empty.
void Team::copy_unread_posts() {
  for (int seat = 0; seat < board_->seat_count(); ++seat) {
    if (seat == board_->own_seat()) continue;
    for (std::uint64_t step = step_; step < step_ + Board::steps_ahead_max; ++step) {
      const std::optional<Board::Post> post = board_->find(seat, step);
      if (!post || !(mates_.empty() || post->address.includes(place_))) continue;
      const ByteView part = post->address.part_for(place_, post->start);
      const auto entry = copies_.try_emplace({step, seat}, memory_, part.size(),
                                             post->address.notes, post->address.stamp);
      copy_bytes(part, entry.first->second.bytes.at(0));
    }
  }
}

bool Team::is_on_board() {
  if (board_ && board_->is_closed()) [[unlikely]]
    leave_board();
  return has_board();
}

void Team::begin_call(const Roster& roster, Stamp stamp) {
  stamp_ = stamp;
  if (!mates_.empty()) return;
  roster_id_ = roster.id;
  place_ = roster.place;
  for (const int mate : roster.mates())
    mates_.push_back({static_cast<int>(roster.seats[mate].number), roster.seats[mate].rank});
}

bool Team::is_of_this_call(Stamp stamp) {
  is_mismatched_ |= stamp != stamp_;
  return stamp == stamp_;
}

std::optional<ProbeResult> Team::peek(Rank sender) {
  const std::optional<ProbeResult> message = carrier_.peek(pattern_for(sender));
  return message && is_of_this_call(message->label.tag & stamp_mask) ? message : std::nullopt;
}

bool Team::has_room(std::size_t bytes) {
  FERRY_CHECK(bytes <= Board::post_bytes_max);
  if (!is_on_board()) return has_sent_all();
  if (has_room_on_board(bytes)) return true;
  if (is_patient_) return false;
  const Instant now = Clock::now();
  patience_ends_at_ = std::min(patience_ends_at_, now + timeouts::full_board);
  if (now > patience_ends_at_) leave_board();
  return !has_board();
}

bool Team::has_room_on_board(std::size_t bytes) {
  const std::uint64_t needed = board_->step_that_frees_room(step_, bytes);
  if (finished_by_all_ >= needed) return true;
  finished_by_all_ = step_;
  for (const Mate& mate : mates_) {
    const std::uint64_t finished = board_->last_finished_by(mate.seat);
    finished_by_all_ = std::min(finished_by_all_, finished);
    if (finished < needed) awaited_seat_ = mate.seat;
  }
  return finished_by_all_ >= needed;
}

std::byte* Team::room(std::size_t bytes) {
  patience_ends_at_ = never;
  return room_ = board_ ? board_->take_room(step_, bytes) : draft_.emplace(memory_, bytes).at(0);
}

void Team::post(Address address) {
  address.stamp = stamp_;
  if (board_) [[likely]] {
    if (board_->publish(step_, address)) [[likely]]
      return wake_sleepers();
    copy_bytes({room_, address.all_bytes()}, draft_.emplace(memory_, address.all_bytes()).at(0));
    leave_board();
  }
  send_draft(address);
}

void Team::send_draft(const Address& address) {
  for (int place = address.first; address.includes(place); ++place) {
    if (place == place_) continue;
    ++sends_.count;
    carrier_.send({mates_[place].rank, tag(), address.notes},
                  address.part_for(place, draft_->at(0)), &sends_);
  }
}

void Team::wake_sleepers() {
  if (!board_->has_sleepers() || mates_.empty()) [[likely]]
    return;
  while (const std::optional<int> seat = board_->take_sleeper())
    carrier_.send({std::ranges::find(mates_, *seat, &Mate::seat)->rank, waking_tag}, {}, nullptr);
}

bool Team::has_post_from(int place) {
  const Mate& mate = mates_[place];
  if (!is_on_board()) [[unlikely]]
    return has_copy_from(mate);
  awaited_seat_ = mate.seat;
  const std::optional<Board::Post> post = board_->find(mate.seat, step_);
  return post && is_of_this_call(post->address.stamp);
}

// A writer's posts come in the order of their steps: first those on the board, and then its
// messages.
bool Team::has_copy_from(const Mate& mate) {
  if (const auto found = copies_.find({step_, mate.seat}); found != copies_.end())
    return is_of_this_call(found->second.stamp) && found->second.receives.count == 0;
  if (const std::optional<ProbeResult> message = peek(mate.rank)) {
    Copy& copy = copies_
                     .try_emplace({step_, mate.seat}, memory_, message->message_bytes,
                                  message->label.data, stamp_)
                     .first->second;
    ++copy.receives.count;
    carrier_.receive(pattern_for(mate.rank), copy.bytes.all(), &copy.receives);
  }
  return false;
}

// The cache lines of all the posts are asked for at once, since each takes long to come.
bool Team::has_posts_from_first(int count) {
  for (int place = posts_seen_; board_ && place < count; ++place)
    board_->prefetch(mates_[place].seat, step_);
  for (; posts_seen_ < count; ++posts_seen_) {
    if (posts_seen_ == place_) continue;
    if (!has_post_from(posts_seen_)) return false;
    notes_seen_ |= part_from(posts_seen_).notes;
  }
  return true;
}

Team::Part Team::part_from(int place) const {
  const int seat = mates_[place].seat;
  if (!board_) [[unlikely]] {
    const Copy& copy = copies_.at({step_, seat});
    return {copy.bytes.all(), copy.notes};
  }
  const Board::Post post = *board_->find(seat, step_);
  return {post.address.part_for(place_, post.start), post.address.notes};
}

void Team::end_step() {
  if (board_) [[likely]] {
    board_->finish(step_);
    wake_sleepers();
  } else {
    copies_.erase(copies_.begin(), copies_.lower_bound({step_ + 1, 0}));
  }
  ++step_;
  posts_seen_ = 0;
  notes_seen_ = 0;
}

}  // namespace ferry::rank::collectives
