#include "controller/tracking/uncommitted_records.hpp"

namespace ras {

bool UncommittedRecords::try_add_encoded(Bytes record) {
  const auto [position, is_new] = records_.insert(std::move(record));
  if (is_new) {
    newest_.records.push_back(position);
  }
  return is_new;
}

void UncommittedRecords::release_committed(const raft::Status& consensus) {
  if (!newest_.records.empty()) {
    newest_.index = consensus.last_index;
    batches_.push_back(std::exchange(newest_, {}));
  }
  for (; !batches_.empty() && batches_.front().index <= consensus.commit_index;
       batches_.pop_front()) {
    for (const auto position : batches_.front().records) {
      records_.erase(position);
    }
  }
}

}  // namespace ras
