// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {IExpiringPause} from "../src/CurrentOpStack.sol";

/// @title A test double of SuperchainConfig 2.4.1, with the getter that portal 3.10.0 reads.
/// @dev As there, a pause ends by itself, and even then `pause` reverts until the guardian has called `unpause`.
contract ExpiringPause is IExpiringPause {
    uint256 private constant PAUSE_DURATION = 7_884_000;

    address public immutable guardian;
    mapping(address identifier => uint256 timestamp) public expiration;

    modifier onlyGuardian() {
        require(msg.sender == guardian, SuperchainConfig_OnlyGuardian());
        _;
    }

    constructor(address guardian_) {
        guardian = guardian_;
    }

    function pause(address identifier) external onlyGuardian {
        require(expiration[identifier] == 0, SuperchainConfig_AlreadyPaused(identifier));
        expiration[identifier] = block.timestamp + PAUSE_DURATION;
    }

    function extend(address identifier) external onlyGuardian {
        require(expiration[identifier] != 0, SuperchainConfig_NotAlreadyPaused(identifier));
        expiration[identifier] = block.timestamp + PAUSE_DURATION;
    }

    function unpause(address identifier) external onlyGuardian {
        delete expiration[identifier];
    }

    /// @notice Whether the portal 3.10.0 that calls it is paused.
    function paused() external view returns (bool) {
        return isLocalOrGlobalPaused(msg.sender);
    }

    function isLocalOrGlobalPaused(address identifier) public view returns (bool) {
        return block.timestamp < expiration[identifier] || block.timestamp < expiration[address(0)];
    }
}
