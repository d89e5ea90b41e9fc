// What a holder does with a store once a try to deliver it has ended. These calls block.
#pragma once

#include "agent/home/store_log.h"
#include "image/home/parcel.h"
#include "protocol/home/messages.h"
#include "protocol/home/store_life.h"

namespace ferry::agent::home {

// Whether a file was written during the job, before the group left. A failed disk may have an older
// version of it.
bool left_with_output(const image::home::SurveyedRoot& root);

// Logs the stage that follows, and then removes the roots or marks them.
Result<> act_on_receipt(StoreLog& log, const image::local::Store& store,
                        std::vector<image::local::StoredRoot> roots,
                        const image::home::Parcel& parcel, protocol::home::Receipt receipt);

// For a later launch on the first node: it has had no agent, it was replaced, or it was gone.
void note_unchanged_roots(StoreLog& log, const image::home::Parcel& parcel);
void note_outdated_roots(StoreLog& log, const image::home::Parcel& parcel);
void note_left_files(StoreLog& log, const image::home::Parcel& parcel, const std::string& heir);

// Those that the survey has left out.
void note_empty_roots(StoreLog& log, const std::vector<image::local::StoredRoot>& roots,
                      const image::home::Parcel& parcel);

// After a try that has failed. If `is_left_alone`, no lock will keep cleaners out.
void prepare_to_wait(const image::home::Parcel& parcel, bool is_left_alone);

// For a root that has gone home, if its files had got their names on this node before that.
void end_stand_in(const image::home::SurveyedRoot& root, const std::string& self,
                  protocol::home::Summary& summary);

}  // namespace ferry::agent::home
