// The input is taken in batches. The first few ranks of each team are its workers, and each has one
// share of a batch. It gets that share of its team's inputs, and computes the team's partial
// results. The workers that have the same share in all teams make the result together, and post it.
#include <bit>

#include "rank/collectives/algorithms.h"
#include "rank/collectives/partials.h"

namespace ferry::rank::collectives {
namespace {

struct Batch {
  Batch(const Call& call, std::size_t start) : offset(start) {
    const Roster& roster = *call.roster;
    const bool is_alone = roster.team_count() == 1;
    const std::size_t workers_max = roster.smallest_team_size;
    const std::size_t left = call.in.bytes - offset;
    const std::size_t share_bytes_min = is_alone ? 512 : 16 * kibibyte;
    const std::size_t share_bytes_max =
        is_alone ? part_of_post(workers_max) : affordable_share(*call.plan);
    share_bytes =
        std::min({std::max(share_of(left, workers_max), share_bytes_min), share_bytes_max, left});
    input = piece_of(call.in[0], offset, workers_max * share_bytes);
    workers = static_cast<int>((input.size() + share_bytes - 1) / share_bytes);
  }

  static std::size_t part_of_post(std::size_t parts) {
    return Board::post_bytes_max / parts / cache_line_bytes * cache_line_bytes;
  }
  // A worker may hold its share of each partial result, and ranks that have been parted have many.
  static std::size_t affordable_share(const Plan& plan) {
    return std::clamp(std::bit_floor(8 * mebibyte / plan.partial_count()), 4 * kibibyte,
                      256 * kibibyte);
  }
  ByteView share(int worker) const { return piece_of(input, worker * share_bytes, share_bytes); }
  std::size_t offset_of(int worker) const { return offset + worker * share_bytes; }

  std::size_t offset;
  ByteView input;
  std::size_t share_bytes = 0;  // the last share may be shorter
  int workers = 0;
};

// A worker gets its share of each of the team's partial results, one after another.
Task reduce_within_team(Member& member, const Batch& batch, MutableByteView partials) {
  const int own = member.roster().place;
  const std::size_t own_bytes = batch.share(own).size();
  const std::size_t piece_bytes = std::min(batch.share_bytes, Batch::part_of_post(batch.workers));
  for (std::size_t done = 0; done < batch.share_bytes; done += piece_bytes) {
    co_await member.room_for(batch.workers * piece_bytes);
    std::byte* const room = member.team.room(batch.workers * piece_bytes);
    const PartWriter writer(batch.workers * piece_bytes, PartWriter::Writers::all);
    for (int worker = 0; worker < batch.workers; ++worker) {
      if (worker != own)
        writer.copy(piece_of(batch.share(worker), done, piece_bytes), room + worker * piece_bytes);
    }
    member.team.post(member.address(0, batch.workers, piece_bytes, piece_bytes));
    if (own < batch.workers) {
      co_await member.posts_from_first(member.roster().mate_count());
      compute_partials(member, batch.offset_of(own) + done,
                       piece_of(partials.first(own_bytes), done, piece_bytes), own_bytes);
    }
    member.team.end_step();
  }
}

// Each team finishes one slice of the share and sends it to the others. If the share is short, each
// finishes all of it, which saves a round of messages.
Task reduce_across_teams(Member& member, ByteView partials, MutableByteView result) {
  constexpr std::size_t unsliced_bytes_max = 64 * kibibyte;
  const Roster& roster = member.roster();
  const Plan& plan = *member.call.plan;
  const int teams = roster.team_count();
  const bool is_sliced = result.size() * (plan.partial_count() - 2) > unsliced_bytes_max;
  const std::size_t slice_bytes = is_sliced ? share_of(result.size(), teams) : result.size();
  const auto slice_of = [&](auto share, int team) {
    return piece_of(share, is_sliced ? team * slice_bytes : 0, slice_bytes);
  };
  const auto own_partial = [&](int index) {
    return partials.subspan(index * result.size(), result.size());
  };

  const Scratch received(member.memory(), plan.partial_count() * slice_bytes);
  Operands operands(plan.partial_count(), &member.memory());
  for (int index = 0; index < plan.partial_count_of(roster.team); ++index)
    operands[plan.first_partials[roster.team] + index] =
        slice_of(own_partial(index), roster.team).data();
  for (int distance = 1; distance < teams; ++distance) {
    const int team = roster.team_at(distance);
    const int peer = roster.teams[team][roster.place];
    for (int number = plan.first_partials[team]; number < plan.first_partials[team + 1]; ++number) {
      operands[number] = received.at(number * slice_bytes);
      member.receive(peer, {received.at(number * slice_bytes), slice_bytes});
    }
    for (int index = 0; index < plan.partial_count_of(roster.team); ++index)
      member.send(peer, slice_of(own_partial(index), team));
  }
  co_await member.all_received();
  member.add_notes(evaluate(*plan.arithmetic, plan.top, operands, slice_of(result, roster.team)));
  for (int distance = 1; is_sliced && distance < teams; ++distance) {
    const int peer = roster.ranks_at(distance)[roster.place];
    member.receive(peer, slice_of(result, roster.team_at(distance)));
    member.send(peer, slice_of(result, roster.team));
  }
  co_await member.all_messages_done();
}

// The workers' first posts have all notes between them. So a batch is taken whole or not at all.
Task share_result(Member& member, const Batch& batch, ByteView result) {
  constexpr std::size_t piece_bytes = 64 * kibibyte;
  const int own = member.roster().place;
  for (std::size_t done = 0; done < batch.share_bytes; done += piece_bytes) {
    const ByteView own_piece = piece_of(result, done, piece_bytes);
    if (own < batch.workers) {
      co_await member.room_for(own_piece.size());
      member.post(own_piece, member.to_all(own_piece.size()));
    }
    co_await member.posts_from_first(batch.workers);
    member.add_notes(member.team.notes_seen());
    for (int worker = 0; worker < batch.workers && is_sure(member.notes()); ++worker)
      take_result(member.call, batch.offset_of(worker) + done,
                  worker == own ? own_piece : member.read(worker));
    member.team.end_step();
  }
}

}  // namespace

Task long_reduction(Member& member) {
  const Call& call = member.call;
  const bool is_alone = member.roster().team_count() == 1;
  member.outcome.has_notes_of_all = true;
  while (member.outcome.bytes < call.in.bytes) {
    const Batch batch(call, member.outcome.bytes);
    const std::size_t own_bytes = batch.share(member.roster().place).size();
    const Scratch partials(member.memory(), own_bytes * call.plan->partials.size());
    const Scratch result(member.memory(), is_alone ? 0 : own_bytes);
    co_await reduce_within_team(member, batch, partials.all());
    if (!result.all().empty()) co_await reduce_across_teams(member, partials.all(), result.all());
    co_await share_result(member, batch, is_alone ? partials.all() : result.all());
    if (!is_sure(member.notes())) break;
    member.outcome.bytes += batch.input.size();
  }
}

}  // namespace ferry::rank::collectives
