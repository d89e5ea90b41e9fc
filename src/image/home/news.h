// Two jobs from one node carry each other's files. A new agent of that node could not tell what one
// has brought home from input that a prolog has staged again, so that is noted for the other.
// A prefix is as for history_path().
#pragma once

#include "image/home/plan.h"
#include "image/local/store.h"

namespace ferry::image::home {

using FindPrefixes = std::function<std::vector<std::string>()>;

void leave_news(const FindPrefixes& of_other_jobs, const std::string& root,
                const Versions& versions, const History& delivered);
FileStates restored_by_others(const std::string& prefix, const std::string& root);

// Without the files that the group has only carried, and of which the node has a version that
// another job has made from the same. Nothing if there are none.
std::optional<Versions> heed_news(const std::string& prefix, const std::string& root,
                                  const Versions& versions);

// Tells the other jobs which versions this group has replaced, renamed or removed. `base` has its
// early copies in place of the files that left.
void note_given_up(const FindPrefixes& of_other_jobs, const std::string& root,
                   const Versions& versions, const Versions& base);

// This group has no say about such a version if it has only carried it. The result lacks those
// whose names the node has, and is nothing if there are none. `removed` gets the others.
std::optional<Versions> heed_given_up(const std::string& prefix, const std::string& root,
                                      const Versions& versions, std::set<std::string>& removed);

// Those of restored_by_others() that are still there, and that this group has given up. Its kept
// copy may replace them.
FileStates outdated_duplicates(const std::string& prefix, const std::string& root,
                               const Versions& versions);

// A file that gets its name on a holder looks as if that node's own ranks had just changed it. So
// it is noted for the other jobs whose copies of that root lie there.
void note_settled(const FindPrefixes& of_other_jobs, const local::Record& record, FileStates named);
FileStates output_of_earlier_jobs(const std::string& prefix, const local::Record& record,
                                  const FileStates& own);

}  // namespace ferry::image::home
