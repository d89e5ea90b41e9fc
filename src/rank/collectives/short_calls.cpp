// Calls in which latency counts. Each rank posts to its leader. The leaders exchange one parcel for
// each team, and each posts the result.
#include "rank/collectives/algorithms.h"
#include "rank/collectives/partials.h"

namespace ferry::rank::collectives {
namespace {

// The parcels of all teams in a row, from this rank's team on.
class Parcels {
 public:
  // `bytes_of` takes a team.
  Parcels(Member& member, auto bytes_of)
      : ends_(find_ends(member, bytes_of)), scratch_(member.memory(), ends_.back()) {}

  MutableByteView all() const { return scratch_.all(); }
  MutableByteView from(int distance, int count = 1) const {
    return {scratch_.at(ends_[distance]), scratch_.at(ends_[distance + count])};
  }

 private:
  static std::pmr::vector<std::size_t> find_ends(Member& member, auto bytes_of) {
    const Roster& roster = member.roster();
    std::pmr::vector<std::size_t> ends(roster.team_count() + 1, &member.memory());
    for (int distance = 0; distance < roster.team_count(); ++distance)
      ends[distance + 1] = ends[distance] + bytes_of(roster.team_at(distance));
    return ends;
  }

  const std::pmr::vector<std::size_t> ends_;
  const Scratch scratch_;
};

// Bruck's allgather. Each round multiplies the parcels that a leader has.
Task exchange_among_leaders(Member& member, const Parcels& parcels) {
  constexpr int radix = 4;
  const Roster& roster = member.roster();
  const int teams = roster.team_count();
  for (int held = 1; held < teams; held *= radix) {
    for (int distance = held; distance < std::min(teams, radix * held); distance += held) {
      const int count = std::min(held, teams - distance);
      member.receive(roster.ranks_at(distance).front(), parcels.from(distance, count));
      member.send(roster.ranks_at(-distance).front(), parcels.from(0, count));
    }
    co_await member.all_messages_done();
  }
}

struct Gathering {
  ByteView contribution() const { return call.out[roster.rank]; }

  std::size_t parcel_bytes(int team) const {
    if (call.out.uneven == nullptr) return call.out.bytes * roster.teams[team].size();
    std::size_t bytes = 0;
    for (const int rank : roster.teams[team]) bytes += call.out[rank].size();
    return bytes;
  }

  void fill_parcel(MutableByteView parcel) const {
    member.add_notes(member.team.notes_seen());
    for (int place = 0; place < roster.mate_count() && !parcel.empty(); ++place) {
      const std::size_t bytes = call.out[roster.mates()[place]].size();
      member.deliver(place == roster.place ? contribution() : member.read(place),
                     parcel.first(bytes));
      parcel = parcel.subspan(bytes);
    }
  }

  // Blocks that follow each other here are copied as one.
  void take(ByteView result) const {
    MutableByteView run;
    for (int distance = 0; distance < roster.team_count() && !result.empty(); ++distance) {
      for (const int rank : roster.ranks_at(distance)) {
        const MutableByteView block = call.out[rank];
        if (block.data() != run.data() + run.size()) {
          member.deliver(piece_of(result, 0, run.size()), run);
          result = piece_of(result, run.size(), SIZE_MAX);
          run = block.first(0);
        }
        run = {run.data(), run.size() + block.size()};
      }
    }
    member.deliver(result, run);
  }

  Member& member;
  const Call& call = member.call;
  const Roster& roster = member.roster();
};

// For a team that is alone.
struct Reducing {
  ByteView contribution() const { return member.call.in[0]; }
  std::size_t parcel_bytes(int /*team*/) const { return member.call.in.bytes; }
  void fill_parcel(MutableByteView parcel) const { compute_partials(member, 0, parcel, 0); }
  void take(ByteView result) const { take_whole_result(member, result); }

  Member& member;
};

// In a team that is alone, each rank may collect for itself. That saves the leader's post, but all
// read all, and after a move each pair needs a link.
bool all_collect(const Roster& roster) {
  constexpr int ranks_max = 16;
  return roster.team_count() == 1 && roster.size() <= ranks_max;
}

template <class Work>
Task collect(Member& member, bool is_one_of_all) {
  const Roster& roster = member.roster();
  const Work work{member};
  if (is_one_of_all) {
    co_await member.room_for(work.contribution().size());
    member.post(work.contribution(), member.to_all(work.contribution().size()));
  }
  const Parcels parcels(member, [&](int team) { return work.parcel_bytes(team); });
  co_await member.posts_from_first(roster.mate_count());
  work.fill_parcel(parcels.from(0));
  member.team.end_step();
  if (roster.team_count() > 1) co_await exchange_among_leaders(member, parcels);
  const ByteView result = parcels.all();
  if (!is_one_of_all) {
    co_await member.room_for(result.size());
    member.post(result, member.to_all(result.size()));
    member.team.end_step();
  }
  work.take(result);
}

template <class Work>
Task follow_leader(Member& member) {
  const Work work{member};
  co_await member.room_for(work.contribution().size());
  member.post(work.contribution(), member.address(0, 1, work.contribution().size()));
  member.team.end_step();
  co_await member.post_from(0);
  work.take(member.read(0));
  member.team.end_step();
}

template <class Work>
Task take_part(Member& member) {
  member.outcome.has_notes_of_all = true;
  const bool is_one_of_all = all_collect(member.roster());
  return is_one_of_all || member.roster().place == 0 ? collect<Work>(member, is_one_of_all)
                                                     : follow_leader<Work>(member);
}

}  // namespace

bool is_short_allgather(const Call& call) {
  return call.out.all_bytes() <=
         (call.roster->team_count() == 1 ? 4 * kibibyte : Board::post_bytes_max);
}

bool is_short_reduction(const Call& call) {
  const Roster& roster = *call.roster;
  // Beyond this, the library's algorithms for many nodes send less.
  constexpr std::size_t bytes_for_many_teams_max = 4 * kibibyte;
  if (roster.team_count() > direct_teams_max && call.in.bytes <= bytes_for_many_teams_max)
    return call.in.bytes * call.plan->rounds.operands_max <= Board::post_bytes_max;
  const std::size_t leaders_bytes =
      call.in.bytes * (roster.largest_team_size + call.plan->partial_count());
  return leaders_bytes <= (roster.team_count() == 1 ? 16 * kibibyte : Board::post_bytes_max);
}

Task short_allgather(Member& member) {
  return take_part<Gathering>(member);
}

Task short_reduction(Member& member) {
  return member.roster().team_count() == 1 ? take_part<Reducing>(member)
                                           : reduction_in_rounds(member);
}

}  // namespace ferry::rank::collectives
