#pragma once

#include "arming/ac/ac_findings.hpp"
#include "arming/network/ac_study.hpp"

namespace ras {

/// For a single whose entry leaves an overload in AC alone. The generator changes are planned in
/// DC within limits_mw, by branch, and are given only if an AC power flow confirms the cure.
AcAdvice plan_ac_advice(const AcStudy& study, const ComputedTable& computed,
                        ContingencyId contingency, std::vector<double> limits_mw);

}  // namespace ras
