// A short reduction on several teams, in the rounds of rounds.h. Each speaker computes its group's
// partial results for itself, so a round takes one message and one post. All ranks read the posts
// of the last round.
#include "rank/collectives/algorithms.h"
#include "rank/collectives/partials.h"

namespace ferry::rank::collectives {
namespace {

// Returns the end of what will come. That follows the own group's partial results in `held`.
std::byte* start_exchanges(Member& member, const Round& round, std::byte* held) {
  const std::size_t bytes = member.call.in.bytes;
  const ByteView own(held, round.own_partial_count * bytes);
  std::byte* end = held + own.size();
  for (const Exchange& exchange : round.by_speaker[member.roster().place]) {
    for (const int rank : exchange.destinations) member.send(rank, own);
    member.receive(exchange.source, {end, exchange.partial_count * bytes});
    end += exchange.partial_count * bytes;
  }
  return end;
}

// The speakers' posts, one after another, have all operands of the round.
void merge_posts(Member& member, const Round& round, ByteView own_post, std::byte* out) {
  const Plan& plan = *member.call.plan;
  const std::size_t bytes = member.call.in.bytes;
  Operands operands(&member.memory());
  operands.reserve(plan.rounds.operands_max);
  for (int speaker = 0; speaker < std::ssize(round.by_speaker); ++speaker) {
    const ByteView post = speaker == member.roster().place ? own_post : member.read(speaker);
    prefetch_for_reading(post);
    for (std::size_t offset = 0; offset < post.size(); offset += bytes)
      operands.push_back(&post[offset]);
  }
  for (const Tree& tree : round.merges) {
    member.add_notes(evaluate(*plan.arithmetic, tree, operands, {out, bytes}));
    out += bytes;
  }
}

}  // namespace

Task reduction_in_rounds(Member& member) {
  const Roster& roster = member.roster();
  const Rounds& rounds = member.call.plan->rounds;
  const ByteView input = member.call.in[0];
  const int speakers = static_cast<int>(rounds.own.front().by_speaker.size());
  const bool is_speaker = roster.place < speakers;
  const std::size_t room_bytes = (is_speaker ? rounds.operands_max : 1) * input.size();
  const Scratch scratch(member.memory(), 2 * room_bytes);
  std::byte* held = scratch.at(0);
  std::byte* merged = scratch.at(room_bytes);
  member.outcome.has_notes_of_all = true;

  if (speakers > 1 || !is_speaker) {
    co_await member.room_for(input.size());
    member.post(input, member.address(0, speakers, input.size()));
  }
  if (is_speaker) {
    co_await member.posts_from_first(roster.mate_count());
    compute_partials(member, 0, {held, input.size()}, input.size());
  }
  member.team.end_step();

  for (const Round& round : rounds.own) {
    const int readers = &round == &rounds.own.back() ? roster.mate_count() : speakers;
    ByteView own_post;
    if (is_speaker) {
      own_post = {held + (roster.place == 0 ? 0 : round.own_partial_count * input.size()),
                  start_exchanges(member, round, held)};
      co_await member.all_messages_done();
      co_await member.room_for(own_post.size());
      member.post(own_post, member.address(0, readers, own_post.size()));
    }
    if (roster.place < readers) {
      co_await member.posts_from_first(speakers);
      merge_posts(member, round, own_post, merged);
      std::swap(held, merged);
    }
    member.team.end_step();
  }
  take_whole_result(member, {held, input.size()});
}

}  // namespace ferry::rank::collectives
