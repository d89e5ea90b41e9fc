// A launch line is read as if the allocation still had all its nodes. This then puts other nodes in
// the places of those that have left, with the slots of those places.
#pragma once

#include <span>

#include "cli/launch/hosts.h"
#include "cli/launch/places.h"

namespace ferry::cli {

// A place whose own node is gone, or has moved to a gone node's place.
struct Vacancy {
  std::string node;
  std::string substitute;              // empty if there is none, so that the place is left out
  std::optional<std::uint32_t> slots;  // the substitute's own
  std::string trouble;                 // why ranks may miss the files of an earlier job
  std::string refilled_node;           // the gone one that has those files; see Places
  bool is_wanted = true;               // some part of the line may start ranks there
};

// Puts each allocated host that the list lacks behind the one that it follows in the allocation.
std::vector<Host> with_missing_hosts(std::vector<Host> list, std::span<const Host> allocated);

// The last `spares` of `hosts` are the spares, afterwards too. No heir comes from `excluded`.
std::vector<Vacancy> fill_vacancies(std::vector<Host>& hosts, std::size_t& spares,
                                    const Places& places, const NodeNames& gone,
                                    const NodeNames& excluded);

// Does the same to a list that chooses among those hosts. It stays as it is if none would be left.
void follow_vacancies(std::vector<Host>& list, std::span<const Vacancy> vacancies,
                      const NodeNames& gone);

}  // namespace ferry::cli
