// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {IOptimismPortal} from "./OpStack.sol";

/// @title Makes a call, and reverts unless the portal is paused afterwards.
/// @dev It is never deployed. A simulation installs its creation code at the address that would send the call.
contract PauseProbe {
    error PortalNotPaused();

    constructor(IOptimismPortal portal, address target, bytes memory data) {
        Address.functionCall(target, data);
        require(portal.paused(), PortalNotPaused());
    }
}
