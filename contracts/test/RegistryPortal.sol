// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {GameRegistry} from "./GameRegistry.sol";

/// @title A mock of a portal from version 4 on, with only the getters that a deployment reads.
contract RegistryPortal {
    address public immutable guardian;
    address public immutable disputeGameFactory;
    GameRegistry public immutable anchorStateRegistry;

    constructor(address guardian_, address factory) {
        guardian = guardian_;
        disputeGameFactory = factory;
        anchorStateRegistry = new GameRegistry();
    }

    function respectedGameType() external view returns (uint32) {
        return anchorStateRegistry.respectedGameType();
    }

    function respectedGameTypeUpdatedAt() external view returns (uint64) {
        return anchorStateRegistry.retirementTimestamp();
    }
}
